// Builds and updates elements. Text from the API reaches the document only as text nodes and
// attribute values.

// Children may be nested arrays. False and null ones are left out.
export function createElement(tag, attributes, ...children) {
  const isSvg = ["svg", "polygon", "polyline"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child !== false && child != null));
  return element;
}

// Makes the children of `target` equal to those of `source`. It touches only what differs, so that
// the selection, the focus and the scroll positions survive a poll.
export function updateChildren(target, source) {
  const expectedNodes = [...source.childNodes];
  expectedNodes.forEach((expected, index) => {
    const actual = target.childNodes[index];
    if (!actual) return target.append(expected);
    if (actual.isEqualNode(expected)) return;
    if (actual.nodeName !== expected.nodeName) return actual.replaceWith(expected);
    if (actual.nodeType === Node.TEXT_NODE) return (actual.data = expected.data);
    for (const name of actual.getAttributeNames()) {
      if (!expected.hasAttribute(name)) actual.removeAttribute(name);
    }
    for (const { name, value } of expected.attributes) actual.setAttribute(name, value);
    updateChildren(actual, expected);
  });
  while (target.childNodes.length > expectedNodes.length) target.lastChild.remove();
}

export const createText = (className, ...children) => createElement("p", { class: className }, children);
export const createCommand = (text) => createElement("code", {}, `bulkhead ${text}`);
export const createStatus = (severity, label) => createElement("span", { class: `status ${severity}` }, label);

export function createCard(attributes, title, status, ...children) {
  return createElement("section", { class: "card", ...attributes },
    createElement("h2", {}, createElement("span", {}, title), status), children);
}

export function createSection(className, title, summary, ...children) {
  return createElement("div", { class: className },
    createElement("h3", {}, title, createElement("span", {}, summary)), children);
}

// Each figure is [label, value] or [label, value, severity].
export function createFigures(figures) {
  return createElement("dl", { class: "figures" }, figures.map(([label, value, severity]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", { class: severity ?? "" }, value))));
}

// On a narrow screen, each cell shows its column's name.
export function createTable(columns, rows) {
  const createRow = (cells) => createElement("tr", {},
    cells.map((cell, index) => createElement("td", { "data-column": columns[index] }, createElement("span", {}, cell))));
  return createElement("table", {}, rows.length > 0 && [
    createElement("thead", {}, createElement("tr", {}, columns.map((name) => createElement("th", {}, name)))),
    createElement("tbody", {}, rows.map(createRow))]);
}

export const formatRoute = (...parts) => `#/${parts.map(encodeURIComponent).join("/")}`;
export const createLink = (text, ...route) => createElement("a", { href: formatRoute(...route) }, text);
export const linkVolume = (id, name) => createLink(name || id, "volume", id);
export const linkServer = (zone, name) => name && createLink(name, "server", zone, name);
export const linkTenant = (name) => name && createLink(name, "tenant", name);
