// Creates and updates elements. A string always becomes a text node, never markup.

const SVG_TAGS = new Set(["svg", "path"]);
/** Control characters are invisible, and a bidirectional override can disguise a file's extension. */
const CONTROL_CHARACTERS = /[\p{Cc}\p{Bidi_Control}]/gu;

/** `selector` is a tag name with optional classes, as in "button.primary". Falsy `children` are skipped. */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[name] = value;
    else if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : value);
  }
  const nodes = children.flat(Infinity).filter(Boolean);
  element.append(...nodes.map((node) => (node instanceof Node ? node : escapeControlCharacters(node))));
  return element;
}

function escapeControlCharacters(text) {
  return text.replace(CONTROL_CHARACTERS, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}

export function replaceControlCharacters(text) {
  return text.replace(CONTROL_CHARACTERS, "_");
}

/**
 * Makes the children of `parent` equal to `children`. It reuses the nodes with the same tag and `data-key`, so that an
 * update preserves the focus, the text selection and a click in progress. Of the event handlers, it updates `onclick`.
 */
export function patchChildren(parent, ...children) {
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const unusedNodes = Map.groupBy(parent.childNodes, getKey);
  const reuseNode = (template) => {
    const node = unusedNodes.get(getKey(template))?.shift();
    return node ? patchNode(node, template) : template;
  };
  const nodes = children.flat(Infinity).filter(Boolean).map(reuseNode);
  const hadFocus = parent.contains(document.activeElement);
  for (const node of [...unusedNodes.values()].flat()) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
  if (hadFocus) recoverFocus();
}

/** Moves the focus to the heading of the open view if the focused element has been removed. */
export function recoverFocus() {
  if (document.activeElement !== document.body) return;
  document.querySelector("main > :not([hidden]) h1").focus({ preventScroll: true });
}

function patchNode(node, template) {
  if (node instanceof Text) {
    if (node.data !== template.data) node.data = template.data;
    return node;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  node.onclick = template.onclick;
  patchChildren(node, [...template.childNodes]);
  return node;
}
