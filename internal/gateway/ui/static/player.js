// Plays a lecture, with the captions that lie beside it, from where it last stopped in this browser.

import { html, show } from './dom.js';

const storageKey = 'driftwood-positions';
const remembered = 200; // lectures
const edgeSeconds = 5; // nobody wants to go on from the very start or the very end

// player takes the addresses of the file and of its folder, and that folder's entries.
export function player(kind, url, file, folderURL, entries) {
  const media = html(kind, { src: url, controls: true, playsinline: true, preload: 'auto', 'aria-label': file.name },
    kind === 'video' && captionsOf(file, entries).map(({ name, language }) =>
      html('track', { kind: 'captions', src: `${folderURL}/${encodeURIComponent(name)}?view`, srclang: language, label: labelOf(language) })));
  const status = html('p', { class: 'row wrap soft', role: 'status' });
  let position = positions()[file.sha256] ?? 0;

  const startOver = () => {
    media.currentTime = 0;
    show(status);
    media.focus();
  };
  const tryAgain = () => {
    show(status);
    media.load();
    media.play().catch(() => {}); // its error event tells of that
    media.focus();
  };
  media.onloadedmetadata = () => {
    if (position === 0) return;
    media.currentTime = position;
    show(status, `Going on from ${clock(position)}.`, html('button', { onclick: startOver }, 'Start over'));
  };
  media.ontimeupdate = () => {
    if (media.readyState === 0) return; // it is being loaded again
    const second = Math.floor(media.currentTime);
    const reached = second < edgeSeconds || second > media.duration - edgeSeconds ? 0 : second;
    if (reached !== position) remember(file.sha256, reached);
    position = reached;
  };
  media.onerror = () => show(status, 'This cannot be played just now. If that lasts, download it.', html('button', { onclick: tryAgain }, 'Try again'));
  return [media, captionSwitch(media), status];
}

// captionSwitch shows what a browser hides in a menu. A lecture begins with the language that was last chosen in either, or else with its first.
function captionSwitch(media) {
  const tracks = [...media.querySelectorAll('track')].map(element => element.track);
  if (tracks.length === 0) return null;
  const showing = () => tracks.find(track => track.mode === 'showing');
  const turnOn = wanted => tracks.forEach(track => (track.mode = track === wanted ? 'showing' : 'disabled'));
  const choice = html('select', { onchange: () => keep(tracks[choice.selectedIndex - 1]) }, html('option', {}, 'Off'), tracks.map(track => html('option', {}, track.label)));
  let shown;
  const reflect = () => (choice.selectedIndex = tracks.indexOf(shown = showing()) + 1);
  const keep = track => {
    turnOn(track);
    reflect();
    if (track) localStorage.captions = track.language;
    else delete localStorage.captions;
  };
  media.addEventListener('loadedmetadata', () => { // any sooner, the browser would turn on a second track of its own choice
    if ('captions' in localStorage) turnOn(tracks.find(track => track.language === localStorage.captions) ?? tracks[0]);
    reflect();
    media.textTracks.onchange = () => showing() === shown || keep(showing());
  }, { once: true });
  return html('label', { class: 'row soft' }, 'Captions', choice);
}

// afterLecture is what captions add to their lecture's name: a language, and a word that recording programs use.
const afterLecture = /^(?:[._](?!cc$)([a-z]{2,3}(?:[-_](?:[a-z]{2,4}|\d{3})){0,2}))?(?:[._-](?:cc|transcript|captions?|subtitles?))?$/;

// captionsOf finds such as "tides.vtt", "tides.de.srt" and "tides.mp4.vtt" for "tides.mp4". Of two in one language it takes the WebVTT.
function captionsOf(file, entries) {
  const name = (file.name ?? '').normalize().toLowerCase();
  const stem = name.replace(/\.[^.]*$/, '');
  const byLanguage = new Map();
  for (const entry of entries) {
    const base = entry.type === 'file' && entry.name.normalize().toLowerCase().match(/^(.*)\.(srt|vtt)$/)?.[1];
    if (!base) continue;
    const rest = [name, stem].map(start => base.startsWith(start) && base.slice(start.length).match(afterLecture)).find(Boolean);
    const language = rest?.[1]?.replaceAll('_', '-');
    if (rest) byLanguage.set(language, { name: entry.name, language });
  }
  return [...byLanguage.values()];
}

function labelOf(language) {
  try {
    return language ? new Intl.DisplayNames([], { type: 'language' }).of(language) : 'Captions';
  } catch {
    return language; // it only looks like the code of one
  }
}

const clock = seconds => new Date(seconds * 1000).toISOString().slice(11, 19).replace(/^(00:)?0?/, '');

// positions maps the sums of lectures to seconds, the one played longest ago first.
function positions() {
  try {
    return JSON.parse(localStorage.getItem(storageKey)) ?? {};
  } catch {
    return {};
  }
}

function remember(sum, seconds) {
  const others = Object.entries(positions()).filter(([other]) => other !== sum).slice(1 - remembered);
  try {
    localStorage.setItem(storageKey, JSON.stringify(Object.fromEntries(seconds ? [...others, [sum, seconds]] : others)));
  } catch {
    // A browser that keeps nothing plays each lecture from its start.
  }
}
