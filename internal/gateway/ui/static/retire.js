// Giving up the space of editions, and what is about to be deleted.

import { call, change } from './api.js';
import { ask, html } from './dom.js';
import { bytes, day, moment, plural, shorten, whichEdition } from './format.js';
import { courseCall } from './links.js';

const namedAtMost = 12;

// inWords rounds down, so that nobody counts on time that is not there.
export function inWords(seconds) {
  const [unit, length] = [['day', 86400], ['hour', 3600], ['minute', 60]].find(([, length]) => seconds >= 2 * length) ?? ['second', 1];
  return plural(Math.floor(seconds / length), unit);
}

// askPending is about one course, or with '' about this member's own. It resolves to null if the keepers do not tell.
export const askPending = (course, signal) => call(`/v1/retirements?course=${encodeURIComponent(course)}`, { signal }).catch(() => null);

const oldWait = pending => pending?.old_wait_seconds > 0 && `Lab machines that are not upgraded delete retired files after ${inWords(pending.old_wait_seconds)}.`;

// aboutToGo shows a lecturer whatever was given up in her name, since a thief of her credential can do that too.
export function aboutToGo(pending) {
  if (!pending) return html('p', { class: 'caution' }, 'Whether anything is retired cannot be told just now.');
  const line = ({ name, by_operator: byOperator, signed, left_seconds: left }) => html('p', {},
    html('strong', {}, shorten(name)), byOperator ? ': the people who run the network retired all of it' : ': editions were retired', ` on ${moment(signed)}. `,
    pending.wait_seconds > 0 ? `What nothing else needs will be deleted in ${inWords(left)}, on ${day(Date.now() + 1000 * left)} at the earliest.` : oldWait(pending) || 'Nothing is deleted while freeing is off.');
  const waiting = pending.retirements.filter(retirement => retirement.left_seconds > 0 || pending.wait_seconds === 0);
  return waiting.length > 0 && html('div', { class: 'caution stack' }, waiting.map(line),
    html('p', {}, 'If you did not mean this, tell the people who run the network at once. They can stop it.'));
}

function question({ going, staying }, pending) {
  const numbers = going.slice(0, namedAtMost).map(whichEdition).reverse().join(', ');
  return [
    going.length === 0 ? 'No edition will go. Give up what failed uploads have left?' :
      `Retire ${going.length > 1 ? 'editions' : 'edition'} ${numbers}${going.length > namedAtMost ? ` and ${going.length - namedAtMost} older ones` : ''}?`,
    going.length > 0 && (staying.length > 0 ? `Students will have the files of edition ${whichEdition(staying[0])}.` : 'No edition stays, so students can no longer open the course.'),
    pending?.wait_seconds > 0 ? `Files that nothing else needs are deleted after ${inWords(pending.wait_seconds)}.` : oldWait(pending) || 'Their files keep their space while freeing is off.',
    'Meanwhile you can bring an edition back.',
  ].filter(Boolean).join(' ');
}

// retire lists what will go, asks, and takes both steps. It resolves to what to say afterwards.
export async function retire(name, which) {
  const [plan, pending] = await Promise.all([change('POST', courseCall(name, 'retirements', 'plan'), which), askPending('')]);
  if (!await ask(question(plan, pending), 'Retire')) return 'Nothing was retired.';
  const { number } = await change('POST', courseCall(plan.course, 'retirements'), { ...which, going: plan.going.map(edition => edition.number) });
  try {
    while (!(await change('POST', courseCall(plan.course, 'retirements', number, 'release'))).released);
  } catch (refusal) {
    refusal.advice = refusal.status === 409 ? 'They are withdrawn, but their files are not given up, because an edition that stays is damaged. Publish its files again, or retire it too.' :
      'They are withdrawn, but their files are not given up. Choose Retire leftovers to finish that.';
    throw refusal;
  }
  return 'They are retired.';
}

// space is for a course's owner. goBack takes an edition, and giveUp which editions to retire.
export function space({ course, name, past, usage, pending }, goBack, giveUp) {
  const used = usage?.publishers[0].courses?.find(other => other.name === name);
  const standing = new Set(past.filter(edition => !edition.withdrawn).map(edition => edition.key));
  const retired = past.filter((edition, at) => edition.retired && !standing.has(edition.key) && edition.key !== past[at - 1]?.key);
  const button = (label, which, style) => html('button', { class: style, onclick: () => giveUp(which) }, label);
  return [
    used && html('p', {}, `With all its editions this course takes ${usage.exact ? '' : 'about '}${bytes(used.bytes)}${used.retired_bytes > 0 ? `, of which ${bytes(used.retired_bytes)} is retired` : ''}.`),
    aboutToGo(pending),
    html('p', { class: 'soft' }, 'To retire an edition withdraws it. Its files keep their space while freeing is off. Students keep what they have downloaded.'),
    html('div', { class: 'row wrap' },
      standing.size > 1 && button('Retire all older editions', { before: course.number }),
      button('Retire leftovers', { before: 1 }),
      !course.withdrawn && button('Retire the course', { all: true }, 'danger')),
    retired.length > 0 && html('details', { open: retired.length <= 3 }, html('summary', {}, plural(retired.length, 'retired edition')),
      html('ul', { class: 'editions' }, retired.map(edition => retiredRow(edition, goBack)))),
  ];
}

function retiredRow(edition, goBack) {
  const which = whichEdition(edition);
  const bringBack = async () => {
    if (await ask(`Give students the files of edition ${which} again? They will then be kept.`, 'Bring it back')) goBack(edition);
  };
  return html('li', { class: 'row wrap' },
    html('div', { class: 'grow' }, html('strong', {}, `Edition ${which}`), html('p', { class: 'soft' }, `${moment(edition.time)}. Retired on ${moment(edition.retired)}.`)),
    html('button', { onclick: bringBack, 'aria-label': `Bring back edition ${which}` }, 'Bring back'));
}
