// Calls to the node that served this page.

// isPublic says that the page is a visitor's, who can only read courses.
export const isPublic = 'public' in document.documentElement.dataset;

// Refusal has the node's own words, and an HTTP status, which is 0 if the node did not answer.
export class Refusal extends Error {
  constructor(status, message, { gap, lost, freed } = {}) {
    super(message ?? (isPublic ? 'This site does not answer. Are you online?' : 'Driftwood does not answer on this machine. Is it still running?'));
    this.status = status;
    this.gap = gap; // set if nobody knows of what was asked for, and absence cannot be proved
    this.lost = lost; // set if no machine has it any more
    this.freed = freed; // set if it was retired, and then deleted
  }

  get willPass() {
    return [0, 429, 503].includes(this.status) && !this.gap && !this.lost && !this.freed;
  }
}

export async function call(path, options = {}) {
  let response, answer;
  try {
    response = await fetch(path, options);
    answer = await response.json();
  } catch {
    if (options.signal?.reason?.name !== 'TimeoutError') options.signal?.throwIfAborted();
    throw new Refusal(0);
  }
  if (!response.ok) throw new Refusal(response.status, answer.error, answer);
  return answer;
}

const changeTries = 4;

// change sends a call that is safe to repeat, and rides out a short outage.
export async function change(method, path, body) {
  for (let tries = 1; ; tries++) {
    try {
      return await call(path, { method, body: JSON.stringify(body) });
    } catch (refusal) {
      if (!refusal.willPass || tries === changeTries) throw refusal;
      await pause(1000 * tries);
    }
  }
}

// upload posts a form. It uses XMLHttpRequest because fetch cannot report progress.
export function upload(path, form, onProgress, signal) {
  return new Promise((resolve, reject) => {
    const request = Object.assign(new XMLHttpRequest(), { responseType: 'json' });
    request.upload.onprogress = event => onProgress(event.loaded, event.total);
    request.onerror = request.onabort = () => reject(new Refusal(0));
    request.onload = () => (request.status < 300 ? resolve(request.response) : reject(new Refusal(request.status, request.response?.error)));
    signal.addEventListener('abort', () => request.abort());
    request.open('POST', path);
    request.send(form);
  });
}

// thisNode is the node's status, or an empty one. The light at the top tells of a silent node.
export const thisNode = () => (isPublic ? Promise.resolve({}) : call('/v1/status').catch(() => ({})));

export const mayPublish = () => fetch('/v1/courses', { method: 'HEAD' }).then(answer => answer.ok, () => false);

export const pause = ms => new Promise(resolve => setTimeout(resolve, ms));

// poll repeats step until signal aborts. It rests while the tab is hidden, to spare a laptop's battery.
export async function poll(ms, signal, step) {
  for (; !signal?.aborted; await pause(ms)) {
    if (!document.hidden) await step();
  }
}

// join makes a URL's path of a course and the names beneath it.
export const join = path => path.map(encodeURIComponent).join('/').replaceAll('%40', '@');
