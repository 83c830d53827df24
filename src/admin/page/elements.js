// Builds DOM elements. Every string becomes a text node, so no value is ever parsed as HTML.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter((child) => child !== null && child !== false));
  return element;
}

// Makes the children of parent equal to children. Nodes that are equal already stay, and so keep
// their selection, focus and scroll position.
export function updateChildren(parent, children) {
  const previousNodes = [...parent.childNodes];
  children.forEach((child, index) => {
    const node = child instanceof Node ? child : new Text(child);
    const previous = previousNodes[index];
    if (!previous) parent.append(node);
    else if (previous.cloneNode().isEqualNode(node.cloneNode())) updateChildren(previous, [...node.childNodes]);
    else previous.replaceWith(node);
  });
  for (const node of previousNodes.slice(children.length)) node.remove();
}

export function createBadge(text, className) {
  return createElement("span", { className: `badge ${className}` }, text);
}

export function createNote(text) {
  return createElement("p", { className: "muted" }, text);
}

export function createTile(label, value, className = "") {
  return createElement("div", { className: `tile ${className}` },
    createElement("span", { className: "muted" }, label), createElement("strong", {}, value));
}

// A column is [heading, class name, function from a row to the cell's content].
export function createTable(columns, rows) {
  const createRow = (tag, getContent) => createElement("tr", {},
    columns.map((column) => createElement(tag, { className: column[1] }, getContent(column))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", ([heading]) => heading)),
    createElement("tbody", {},
      rows.map((row) => createRow("td", ([, , getContent]) => getContent(row) ?? "–"))));
}

export function formatCount(count) {
  return count?.toLocaleString("en-US") ?? null;
}

export function formatDuration(microseconds) {
  if (microseconds === null || microseconds === undefined) return null;
  const [value, unit] = microseconds < 1e6 ? [microseconds / 1e3, "ms"] : [microseconds / 1e6, "s"];
  return `${Number(value.toPrecision(value < 100 ? 2 : 3))} ${unit}`;
}

export function formatBytes(byteCount, suffix = "") {
  if (byteCount === null || byteCount === undefined) return null;
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${(byteCount / 1000 ** power).toFixed(power === 0 ? 0 : 1)} ${units[power]}${suffix}`;
}
