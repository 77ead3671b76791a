// Builds and updates the document. Strings become text nodes, never markup.

export function createElement(name, properties, ...children) {
  const element = Object.assign(document.createElement(name), properties);
  element.append(...children);
  return element;
}

/** Changes only the nodes that differ, which preserves the focus, a selection and an open tooltip. */
function patchChildren(parent, newChildren) {
  const oldChildren = [...parent.childNodes];
  newChildren.forEach((child, index) => {
    const old = oldChildren[index];
    if (!old) parent.append(child);
    else if (old.cloneNode(false).isEqualNode(child.cloneNode(false))) patchChildren(old, [...child.childNodes]);
    else old.replaceWith(child);
  });
  oldChildren.slice(newChildren.length).forEach((old) => old.remove());
}

export function setContent(id, ...children) {
  patchChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);
}

/** The table body `id`, with its row count `id`-count and its button `id`-more. */
export class Table {
  #id;
  #rowLimit;
  #createCells;
  #items = [];

  constructor(id, rowLimit, createCells) {
    this.#id = id;
    this.#rowLimit = rowLimit;
    this.#createCells = createCells;
    document.getElementById(`${id}-more`).addEventListener("click", () => {
      this.#rowLimit *= 8;
      this.renderRows(this.#items);
      // A hidden button would drop the focus.
      if (document.getElementById(`${id}-more`).hidden) Object.assign(document.getElementById(`${id}-count`), { tabIndex: -1 }).focus({ preventScroll: true });
    });
  }

  renderRows(items) {
    this.#items = items;
    const table = document.getElementById(this.#id).closest("table");
    const rows = items.slice(0, this.#rowLimit).map((item) => {
      const cells = this.#createCells(item).map((content, index) => {
        const cell = createElement("td", {}, ...(content ? [createElement("span", {}, ...[content].flat())] : []));
        cell.dataset.label = table.tHead.rows[0].cells[index].textContent;
        return cell;
      });
      return createElement("tr", {}, ...cells);
    });
    setContent(this.#id, ...rows);
    setContent(`${this.#id}-count`, items.length === 0 ? "None" : `Showing ${rows.length.toLocaleString("en")} of ${items.length.toLocaleString("en")}`);
    table.hidden = items.length === 0;
    document.getElementById(`${this.#id}-more`).hidden = rows.length === items.length;
  }
}
