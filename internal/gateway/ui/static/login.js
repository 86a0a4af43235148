// The line at the top that asks a person to sign in again, before their membership ends and after.

import { call, poll, thisNode } from './api.js';
import { html, show } from './dom.js';

function wordsFor({ state, until, name, signed_out: isSignedOut }) {
  const day = new Date(until).toLocaleDateString(undefined, { dateStyle: 'long' });
  const why = isSignedOut ? `${name} has signed in on too many other machines. ` : '';
  return {
    due: `${why}Sign in again by ${day} to keep reading on this machine.`,
    lapsed: `${why}Your membership on this machine has ended. Until you sign in again, only the courses that you follow are sure to open.`,
    revoked: 'The people who run the network have ended this machine’s membership. Ask them why.',
  }[state];
}

function offer(problem) {
  async function onclick({ target: button }) {
    button.disabled = true;
    try {
      location.assign((await call('/v1/login', { method: 'POST' })).url);
    } catch (refusal) {
      show(problem, `You cannot sign in just now: ${refusal.message}`);
    }
    button.disabled = false;
  }
  return html('button', { class: 'primary', onclick }, 'Sign in');
}

export async function watchLogin(banner) {
  const ended = new AbortController();
  let shown;
  await poll(3000, ended.signal, async () => {
    const { id, login } = await thisNode();
    if (!login) return id && ended.abort();
    const words = wordsFor(login), problem = html('p', { class: 'problem' });
    if (words === shown) return;
    banner.hidden = !(shown = words);
    show(banner, html('div', { class: 'row wrap' }, html('p', { class: 'grow' }, words), offer(problem)), problem);
  });
}
