// A course's addresses for programs other than this page.

import { isPublic, join } from './api.js';
import { html } from './dom.js';

export function otherPrograms(ref, key) {
  const isName = ref !== key; // programs list a name only at @editions/
  const ways = [
    ['A file manager, by WebDAV', `${location.origin}/dav/${join([ref])}/${isName ? '@editions/' : ''}`],
    ['The S3 endpoint, for data tools', `${location.origin}/s3`],
    ['The S3 bucket of this edition', key],
    isName && ['The newest edition by S3, for a mirror', `s3://${ref.toLowerCase().replace('@', '-AT-')}/@editions/`],
    !isPublic && ['A terminal', `driftwood fetch ${ref}`],
  ];
  return html('details', { class: 'soft programs' }, html('summary', {}, 'Open it in other programs'),
    html('dl', {}, ways.filter(Boolean).map(([what, address]) => [html('dt', {}, what), html('dd', {}, html('code', {}, address))])));
}
