// A course's editions, as its lecturer sees them.

import { call, change } from './api.js';
import { ask, html } from './dom.js';
import { moment, plural, whichEdition } from './format.js';
import { courseCall, courseLink } from './links.js';
import { mayLack } from './words.js';

const shownAtFirst = 6;

// revert gives a course an earlier edition's files. A restricted one gets them with the readers that it has now.
export async function revert(name, key) {
  const { restricted } = await change('GET', courseCall(name, 'history'));
  if (!restricted) return change('PUT', courseCall(name), { key });
  const [{ enclosure, follows }, { tag }] = await Promise.all([change('POST', courseCall(name, 'restriction'), { files_of: key }), change('GET', courseCall(name, 'tag'))]);
  const enclosed = await call(courseCall(name, 'enclosure'), { method: 'POST', headers: { 'Driftwood-Tag': tag }, body: JSON.stringify(enclosure) });
  return change('PUT', courseCall(name), { key: enclosed.key, follows });
}

// editionList gives no row to those that changed no file. act takes what to say afterwards, and a call's method, path and body.
// retire takes which editions, and goBack one of them.
export function editionList({ editions, complete }, isOwner, { act, retire, goBack }) {
  const runs = []; // of editions with the same files, each the oldest first
  for (const edition of editions) {
    if (edition.key === runs.at(-1)?.[0].key) runs.at(-1).unshift(edition);
    else runs.push([edition]);
  }
  const rows = runs.map(run => row(run, editions, isOwner && runs.length > 1, { act, retire, goBack }));
  return [
    !complete && html('p', { class: 'caution' }, mayLack('editions')),
    html('ul', { class: 'editions' }, rows.slice(0, shownAtFirst)),
    rows.length > shownAtFirst && html('details', {},
      html('summary', {}, plural(rows.length - shownAtFirst, 'older edition')), html('ul', { class: 'editions' }, rows.slice(shownAtFirst))),
  ];
}

// withdrawal says what the node does: it withdraws every edition that has the same files.
function withdrawal(edition, editions) {
  const twins = editions.filter(other => other.key === edition.key && other !== edition).reverse();
  return [
    `Withdraw edition ${whichEdition(edition)}?`,
    twins.length > 0 && `With it goes whatever has the same files: ${twins.map(twin => `edition ${whichEdition(twin)}`).join(', ')}.`,
    edition.key === editions[0].key && `Students will get the files of edition ${whichEdition(editions.find(other => other.key !== edition.key))}.`,
    'Whoever has downloaded it keeps it.',
  ].filter(Boolean).join(' ');
}

function row(run, editions, mayWithdraw, { act, retire, goBack }) {
  const [{ number, key, time, signed_by }, ...unchanged] = run;
  const [newest, which] = [editions[0], whichEdition(run[0])];
  const isShown = key === newest.key;
  const askToGoBack = async () => {
    if (await ask(`Give students the files of edition ${which} again?`, 'Go back to it')) goBack(run[0]);
  };
  const withdraw = async () => {
    if (await ask(withdrawal(run[0], editions), 'Withdraw it')) act(`Edition ${which} is withdrawn.`, 'DELETE', ['editions', number]);
  };
  return html('li', { class: 'row wrap' },
    html('div', { class: 'grow' },
      html('div', { class: 'row wrap' }, html('strong', {}, `Edition ${which}`),
        run.includes(newest) && html('span', { class: 'tag' }, 'What students see')),
      html('p', { class: 'soft' }, moment(time), signed_by && ', by the second publisher',
        unchanged.length > 0 && `. Unchanged in ${unchanged.map(whichEdition).join(', ')}.`)),
    html('div', { class: 'row wrap' },
      html('a', { class: 'button', href: courseLink([key]), 'aria-label': `Open edition ${which}` }, 'Open'),
      !isShown && html('button', { onclick: askToGoBack, 'aria-label': `Go back to edition ${which}` }, 'Go back'),
      mayWithdraw && html('button', { class: 'danger', onclick: withdraw, 'aria-label': `Withdraw edition ${which}` }, 'Withdraw'),
      mayWithdraw && !isShown && html('button', { class: 'danger', onclick: () => retire({ edition: number }), 'aria-label': `Retire edition ${which}` }, 'Retire')));
}
