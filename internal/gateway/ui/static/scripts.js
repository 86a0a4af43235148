// The courses whose scripts the reader has allowed. They are kept in a cookie, which the node reads at /files/.

import { call, join } from './api.js';
import { html } from './dom.js';
import { isKey, shorten } from './format.js';
import { courseCall, fullName } from './links.js';

const cookie = 'driftwood-scripts=';
const maxLength = 2000; // some eighty courses; the oldest must then be allowed again
const lifeSeconds = 365 * 24 * 60 * 60;
const probeMs = 5000;

// allowed maps the node's stamp for each course to where its pages run.
function allowed() {
  return new URLSearchParams(document.cookie.split('; ').find(text => text.startsWith(cookie))?.slice(cookie.length));
}

function record(stamp, place) {
  const courses = allowed();
  courses.delete(stamp);
  if (place) courses.append(stamp, place);
  while (String(courses).length > maxLength) courses.delete([...courses.keys()][0]);
  document.cookie = `${cookie}${courses}; path=/; max-age=${lifeSeconds}; samesite=lax`;
}

// placeFor tries the course's own origin, since some browsers do not know the names under localhost.
async function placeFor(probe) {
  const answer = probe && await fetch(probe, { mode: 'no-cors', signal: AbortSignal.timeout(probeMs) }).catch(() => null);
  return answer ? 'origin' : 'sandbox';
}

// consentFor returns what the node says of a course's consent, and the ref that this is for. Each of a course's two names has
// its own consent and its own saved answers, so the name that has been allowed is used for both.
export async function consentFor(course) {
  const ask = async ref => ({ ref, ...await call(`/v1/consent/${join([ref])}`) });
  const own = await ask(course);
  if (isKey(course) || allowed().has(own.stamp) || String(allowed()) === '') return own;
  const short = shorten(course);
  const full = await call(courseCall(short)).then(fullName, () => null);
  if (!full || course !== short && course !== full) return own; // the short name may be another lecturer's
  const other = await ask(course === short ? full : short);
  return allowed().has(other.stamp) ? other : own;
}

// scriptsConsent is the box by which a reader allows a course's scripts, in this edition and in later ones.
export function scriptsConsent(consent) {
  const box = html('input', { type: 'checkbox', disabled: true });
  const note = html('small', { class: 'soft' },
    'Quizzes and simulations need them. They can contact other sites, and tell the publisher which other files this machine has read.');
  consent.then(async ({ stamp, probe, refused }) => {
    if (refused) {
      note.textContent = 'This machine is set to be private, so it runs no course’s scripts.';
      return;
    }
    box.checked = allowed().has(stamp);
    const place = await placeFor(probe);
    if (place === 'sandbox') note.append(' Here a page cannot save your answers, or show a PDF inside itself.');
    box.disabled = false;
    box.onchange = () => record(stamp, box.checked && place);
  }, refusal => (note.textContent = refusal.message));
  return html('label', { class: 'consent' }, box, ' Let this course run scripts', note);
}
