// The page of a machine that has not joined yet: it takes a link, says whose it is, and only then joins.

import { call } from './api.js';
import { form, html, show } from './dom.js';

const view = document.getElementById('view');

// post shows a refusal in problem, and then resolves to nothing.
async function post(path, body, button, problem) {
  button.disabled = true;
  show(problem);
  try {
    return await call(path, { method: 'POST', body: JSON.stringify(body) });
  } catch (refusal) {
    show(problem, refusal.message.replace(/^./, first => first.toUpperCase()));
  } finally {
    button.disabled = false;
  }
}

// A link that another page has opened is only filled in: nothing is called until the person asks.
function askForLink(link) {
  const problem = html('p', { class: 'problem', role: 'alert' }), action = html('button', { class: 'primary' }, 'Continue');
  const asking = form({ label: 'Your university’s link', placeholder: 'Paste the link here', action, class: 'row open' }, async pasted => {
    const owner = await post('/v1/link', { link: pasted }, action, problem);
    if (owner) askToJoin(pasted, owner);
  });
  show(view, html('div', { class: 'home stack' }, html('div', { class: 'stack' },
    html('h1', {}, 'Welcome to Driftwood'),
    html('p', { class: 'lede' }, 'Your university has a link that lets this machine read its courses. Copy it from the page where you got this program, or from your invitation.'),
    asking, problem)));
  Object.assign(asking.firstChild, { value: link }).focus();
}

function askToJoin(link, { server, network, campus, provider }) {
  const problem = html('p', { class: 'problem', role: 'alert' }), always = html('input', { type: 'checkbox', checked: true });
  const fact = (name, value) => value && html('li', {}, html('span', { class: 'soft' }, name), html('h2', {}, value));
  async function onclick({ target: button }) {
    const answer = await post(provider ? '/v1/login' : '/v1/join', { link, at_every_login: always.checked }, button, problem);
    if (answer) location.assign(answer.url);
  }
  show(view, html('div', { class: 'home stack' }, html('div', { class: 'stack' },
    html('h1', {}, 'Is this your university?'),
    html('ul', { class: 'card stack' },
      fact('The link leads to', server.replace(/:\d+$/, '')), fact('You will type your password at', provider), fact('Your campus', campus), fact('The network’s fingerprint', network)),
    html('p', {}, 'Anybody can make such a link, so go on only if you know these addresses. This machine then passes courses that you read on to others on your campus.'),
    html('label', { class: 'row' }, always, 'Start Driftwood whenever I log in to this computer'),
    html('div', { class: 'row' }, html('button', { class: 'primary', onclick }, provider ? 'Sign in' : 'Join'), html('button', { onclick: () => askForLink('') }, 'Use another link')),
    problem)));
  always.focus();
}

const start = () => askForLink(location.hash.includes('dw1_') ? location.hash.slice(1) : '');
addEventListener('hashchange', start);
start();
