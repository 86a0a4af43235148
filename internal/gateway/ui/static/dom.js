// Builds elements. Text only ever becomes text nodes, so no name in a course can inject markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  return show(element, children);
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

// show replaces what is in an element. Children may be nested lists, and false ones are left out.
export function show(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(Boolean));
  return element;
}

// refresh is show for what is redrawn every second: if nothing changed, focus and selection stay.
export function refresh(element, ...children) {
  const fresh = show(element.cloneNode(), children);
  if (!fresh.isEqualNode(element)) show(element, [...fresh.childNodes]);
}

// form calls submit with the text of its one field.
export function form({ label, placeholder, action, ...attributes }, submit) {
  const field = html('input', { type: 'text', 'aria-label': label, placeholder, required: true, spellcheck: 'false', autocapitalize: 'none' });
  const onsubmit = event => {
    event.preventDefault();
    submit(field.value.trim());
  };
  return html('form', { class: 'row', onsubmit, ...attributes }, field, action);
}

// moveByArrows lets the arrow keys go through a list of links.
export function moveByArrows(event) {
  const row = event.target.closest('li');
  const next = { ArrowDown: row?.nextElementSibling, ArrowUp: row?.previousElementSibling }[event.key];
  if (!next) return;
  event.preventDefault();
  next.firstChild.focus();
}

// ask resolves to whether the user goes ahead.
export function ask(question, action) {
  const dialog = html('dialog', { class: 'card stack', 'aria-labelledby': 'question' }, html('p', { id: 'question' }, question),
    html('div', { class: 'row' },
      html('button', { onclick: () => dialog.close() }, 'Cancel'), html('button', { class: 'primary', onclick: () => dialog.close(action) }, action)));
  document.body.appendChild(dialog).showModal();
  return new Promise(resolve => dialog.addEventListener('close', () => {
    dialog.remove();
    resolve(dialog.returnValue === action);
  }));
}

const icons = {
  folder: 'M3 7a2 2 0 0 1 2-2h4l2 2.5h8a2 2 0 0 1 2 2V17a2 2 0 0 1-2 2H5a2 2 0 0 1-2-2z',
  file: 'M14 3H7a2 2 0 0 0-2 2v14a2 2 0 0 0 2 2h10a2 2 0 0 0 2-2V8zv5h5',
  text: 'M14 3H7a2 2 0 0 0-2 2v14a2 2 0 0 0 2 2h10a2 2 0 0 0 2-2V8zv5h5M9 13h6M9 17h4',
  video: 'M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18zM10 8.5v7l5.5-3.5z',
  audio: 'M4 10v4M8 7v10M12 4v16M16 8v8M20 11v2',
  image: 'M5 4h14a2 2 0 0 1 2 2v12a2 2 0 0 1-2 2H5a2 2 0 0 1-2-2V6a2 2 0 0 1 2-2zM3 17l6-6 9 9M16 9h.01',
  download: 'M12 4v11M7 11l5 5 5-5M5 20h14',
  upload: 'M12 16V5M7 9l5-5 5 5M5 20h14',
  theme: 'M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18v18M12 8h7M12 12h9M12 16h7',
};

export const icon = name => svg('svg', { class: 'icon', viewBox: '0 0 24 24', 'aria-hidden': 'true' }, svg('path', { d: icons[name] }));
