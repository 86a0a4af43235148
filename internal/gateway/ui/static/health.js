// The light at the top of the page, and the fleet's health that opens from it.

import { call, poll } from './api.js';
import { html, refresh } from './dom.js';
import { bytes, plural } from './format.js';
import { askPending } from './retire.js';

// The node keeps the fleet's figures for longer than this, so an open page adds nothing to the keepers' work.
const pollMs = 3000;
const silenceMs = 12_000; // a node answers within ten seconds

const labels = { ok: 'All is well', warning: 'Needs attention', failing: 'Not all works' };

const forStudents = 'Courses that you follow open as usual, and you need do nothing. The rest of this is for the people who run the network.';

const failure = (code, text, advice) => ({ verdict: 'failing', findings: [{ code, verdict: 'failing', text, advice }], campuses: [] });

const askHealth = () => call('/v1/health', { signal: AbortSignal.timeout(silenceMs) }).catch(refusal => failure(refusal.status ? 'alone' : 'stopped', 'The network cannot be asked.', refusal.message));

// isCutOff reports whether the last look found no network.
export const isCutOff = () => cutOff;
let cutOff = false;

export function watchHealth(light, panel) {
  const [fleet, retirements] = [html('div'), html('div')];
  panel.append(fleet, retirements);
  panel.addEventListener('toggle', async ({ newState }) => { // the keepers are asked for this each time, so it is not polled
    const waiting = newState === 'open' && (await askPending(''))?.waiting;
    refresh(retirements, waiting > 0 && html('p', {}, withCode(`${plural(waiting, 'retirement is', 'retirements are')} waiting, and nothing is deleted while freeing is off. Lecturers see theirs under Teach, and \`driftwood authority courses\` lists all.`)));
  });
  pollHealth(light, fleet);
}

const pollHealth = (light, panel) => poll(pollMs, null, async () => {
  const health = await askHealth();
  cutOff = health.findings[0]?.code === 'alone';
  light.dataset.verdict = health.verdict;
  light.textContent = { stopped: 'Driftwood does not answer', alone: 'Looking for the network' }[health.findings[0]?.code] ?? labels[health.verdict];
  refresh(panel, html('h2', {}, light.textContent), health.verdict !== 'ok' && health.findings[0]?.code !== 'stopped' && html('p', {}, forStudents), health.findings.map(finding), health.campuses.length > 0 && figures(health));
});

const withCode = text => text.split('`').map((part, i) => (i % 2 ? html('code', {}, part) : part));

const finding = ({ verdict, text, advice, machines }) => html('div', { class: 'finding', 'data-verdict': verdict },
  html('strong', {}, text), html('p', {}, withCode(advice)), machines && html('code', {}, machines.join(' ')));

const table = (caption, heads, rows) => html('table', {}, html('caption', {}, caption),
  html('tr', {}, heads.map(head => html('th', { scope: 'col' }, head))),
  rows.map(row => html('tr', {}, row.map(cell => html('td', {}, cell.toLocaleString('en'))))));

function campusesWith(version, campuses) {
  const isAlone = campuses.every(campus => campus.keepers === (campus.versions[version] ?? 0));
  return isAlone ? 'All' : campuses.filter(campus => campus.versions[version]).map(campus => `${campus.name} (${campus.versions[version]})`).join(', ');
}

function figures({ blobs, campuses, population, age_seconds: age, missed }) {
  const versions = new Map();
  for (const [version, keepers] of campuses.flatMap(campus => Object.entries(campus.versions))) versions.set(version, keepers + (versions.get(version) ?? 0));
  return [
    table(`Copies of ${plural(blobs.total, 'blob')}`, ['Three or more', 'Two', 'One', 'None'], [[blobs.three_or_more, blobs.two_copies, blobs.one_copy, blobs.lost]]),
    blobs.freed > 0 && html('p', { class: 'soft' }, `${plural(blobs.freed, 'more was', 'more were')} retired and freed, which is no loss.`),
    table(`About ${plural(population, 'machine')}`, ['Campus', 'Keepers', 'Down', 'Closed', 'Free'],
      campuses.map(campus => [campus.name, campus.keepers, campus.down, campus.closed, bytes(Math.max(0, campus.limit_bytes - campus.used_bytes))])),
    table('Programs', ['Version', 'Keepers', 'Campuses'], [...versions].map(([version, keepers]) => [version, keepers, campusesWith(version, campuses)])),
    html('p', { class: 'soft' }, `The figures are under ${Math.floor(age / 30 + 1) * 30} s old, and cover ${Math.floor(1000 * (1 - missed)) / 10}% of keys.`),
  ];
}
