// Calls to the node that served this page.

// isPublic says that the page is a visitor's, who can only read courses.
export const isPublic = 'public' in document.documentElement.dataset;

// Refusal has the node's own words, and an HTTP status, which is 0 if the node did not answer.
export class Refusal extends Error {
  constructor(status, message, gap) {
    super(message ?? (isPublic ? 'This site does not answer. Are you online?' : 'This node does not answer. Is it still running?'));
    this.status = status;
    this.gap = gap; // set if nobody knows of what was asked for, and absence cannot be proved
  }
}

export async function call(path, options = {}) {
  let response, answer;
  try {
    response = await fetch(path, options);
    answer = await response.json();
  } catch {
    options.signal?.throwIfAborted();
    throw new Refusal(0);
  }
  if (!response.ok) throw new Refusal(response.status, answer.error, answer.gap);
  return answer;
}

// upload posts a file. It uses XMLHttpRequest because fetch cannot report progress.
export function upload(path, file, onProgress) {
  return new Promise((resolve, reject) => {
    const request = Object.assign(new XMLHttpRequest(), { responseType: 'json' });
    request.upload.onprogress = event => onProgress(event.loaded);
    request.onerror = () => reject(new Refusal(0));
    request.onload = () => (request.status < 300 ? resolve(request.response) : reject(new Refusal(request.status, request.response?.error)));
    request.open('POST', path);
    request.send(file);
  });
}

export const pause = ms => new Promise(resolve => setTimeout(resolve, ms));

// poll repeats step until signal aborts. It rests while the tab is hidden, to spare a laptop's battery.
export async function poll(ms, signal, step) {
  for (; !signal?.aborted; await pause(ms)) {
    if (!document.hidden) await step();
  }
}

// join makes a URL's path of a course and the names beneath it.
export const join = path => path.map(encodeURIComponent).join('/');
