// Builds elements. A string child always becomes a text node, so a name cannot add markup.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createBadge(tone, text) {
  return createElement("span", `badge ${tone}`, text);
}

export function createMeter(tone, fraction) {
  const bar = createElement("div", "");
  bar.style.width = `${100 * fraction}%`;
  return createElement("div", `meter ${tone}`, bar);
}

export function createLegendEntry(tone, ...children) {
  return createElement("span", "", createElement("span", `swatch ${tone}`), ...children);
}

// Each column is [heading, className, getContent]. getContent returns a child or an array of them.
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("p", "muted", emptyText);
  const headings = columns.map(([heading, className]) => createElement("th", className, heading));
  const createRow = (row) => createElement("tr", "",
    ...columns.map(([, className, getContent]) => createElement("td", className, ...[getContent(row)].flat())));
  return createElement("table", "",
    createElement("thead", "", createElement("tr", "", ...headings)),
    createElement("tbody", "", ...rows.map(createRow)));
}
