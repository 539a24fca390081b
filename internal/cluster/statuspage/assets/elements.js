// Builds elements. A string child always becomes a text node, so a name cannot add markup.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

// Makes the children of parent equal to children. It keeps every node that it can,
// because replacing a node ends the reader's selection in it.
export function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const [current, expected] = [parent.childNodes[index], typeof child === "string" ? new Text(child) : child];
    if (!current) {
      parent.append(expected);
    } else if (current.nodeName !== expected.nodeName) {
      current.replaceWith(expected);
    } else if (current instanceof Text) {
      if (current.data !== expected.data) current.data = expected.data;
    } else if (!current.isEqualNode(expected)) {
      Object.assign(current, { className: expected.className, title: expected.title });
      current.style.cssText = expected.style.cssText;
      updateChildren(current, ...expected.childNodes);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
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
