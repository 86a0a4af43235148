// Numbers and names, for people.

export function bytes(count) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB'];
  let unit = 0;
  for (; count >= 999.5 && unit < units.length - 1; unit++) count /= 1000;
  return `${count.toFixed(unit > 0 && count < 10 ? 1 : 0)} ${units[unit]}`;
}

export const duration = ms => (ms < 1000 ? `${Math.max(1, Math.round(ms))} ms` : `${(ms / 1000).toFixed(1)} s`);

export const plural = (count, one, many = `${one}s`) => `${count.toLocaleString('en')} ${count === 1 ? one : many}`;

export const isKey = text => /^[0-9a-f]{64}$/.test(text);

// shorten cuts a key, and takes the publisher's id and any code off a name.
export const shorten = text => (isKey(text) ? `${text.slice(0, 10)}…` : text.replace(/(@[0-9a-f]{16})?(~.*)?$/, ''));

const days = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium' });
const moments = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium', timeStyle: 'short' });
export const day = time => days.format(new Date(time));
export const moment = time => moments.format(new Date(time));

// whichEdition follows the word "edition". After lost records the numbers jump beyond a billion, and count nothing.
export const whichEdition = ({ number, time, key }) => (number < 1e9 ? String(number) : time ? `of ${moment(time)}` : shorten(key));

// As in the catalogue, these are how people type the letters that Unicode does not take apart.
const plainLetters = { ß: 'ss', æ: 'ae', œ: 'oe', ø: 'o', ł: 'l', đ: 'd', ð: 'd', þ: 'th', ı: 'i', ς: 'σ' };

// folded is a text as a search compares it: in lower case, and without accents.
export const folded = text => text.normalize('NFKD').replace(/\p{M}/gu, '').toLowerCase().replace(/[ßæœøłđðþıς]/g, letter => plainLetters[letter]);
