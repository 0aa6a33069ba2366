// A list box that creates elements only for its visible rows.

import { createElement, patchChildren } from "./dom.js";

const OVERSCAN_ROW_COUNT = 8;

export class VirtualList {
  /** -1 if no row is selected. */
  selectedIndex = -1;
  #rowCount = 0;
  #options;
  #rows = createElement("div", { role: "presentation" });

  /**
   * `renderCells(index)` returns a row's content, or undefined while it is not loaded. `onSelect` and `onActivate`
   * receive an index; `onScroll` is optional.
   */
  constructor(options) {
    this.#options = options;
    const attributes = {
      id: options.id,
      role: "listbox",
      tabindex: 0,
      "aria-label": options.label,
      onkeydown: (event) => this.#handleKey(event),
      onscroll: () => this.#handleScroll(),
      ondblclick: (event) =>
        event.target.closest("[role=option]") && this.selectedIndex >= 0 && options.onActivate(this.selectedIndex),
    };
    this.element = createElement("div.virtual-list", attributes, this.#rows);
    this.element.style.setProperty("--row-height", `${options.rowHeight}px`);
    new ResizeObserver(() => this.#handleScroll()).observe(this.element, { box: "border-box" });
  }

  /** Returns the half-open range of the rows that have elements. */
  getRenderedRange() {
    const { scrollTop, clientHeight } = this.element;
    const { rowHeight } = this.#options;
    const end = Math.min(Math.ceil((scrollTop + clientHeight) / rowHeight) + OVERSCAN_ROW_COUNT, this.#rowCount);
    return { start: Math.min(Math.max(Math.floor(scrollTop / rowHeight) - OVERSCAN_ROW_COUNT, 0), end), end };
  }

  renderRows(rowCount = this.#rowCount) {
    const { id, rowHeight } = this.#options;
    this.#rowCount = rowCount;
    this.#rows.style.height = `${rowCount * rowHeight}px`;
    const { start, end } = this.getRenderedRange();
    this.#rows.style.paddingTop = `${start * rowHeight}px`;
    const rows = Array.from({ length: end - start }, (_, offset) => this.#createRow(start + offset));
    patchChildren(this.#rows, rows);
    const isSelectionRendered = start <= this.selectedIndex && this.selectedIndex < end;
    this.element.setAttribute("aria-activedescendant", isSelectionRendered ? `${id}-${this.selectedIndex}` : "");
  }

  /** Clamps `index` to the list and scrolls its row into view. */
  selectRow(index) {
    if (this.#rowCount === 0) return;
    const { rowHeight, onSelect } = this.#options;
    const { scrollTop, clientHeight } = this.element;
    this.selectedIndex = Math.min(Math.max(index, 0), this.#rowCount - 1);
    const rowTop = this.selectedIndex * rowHeight;
    this.element.scrollTop = Math.min(Math.max(scrollTop, rowTop + rowHeight - clientHeight), rowTop);
    this.renderRows();
    onSelect(this.selectedIndex);
  }

  focusSelection() {
    this.element.focus();
    this.selectRow(this.selectedIndex);
  }

  #createRow(index) {
    const attributes = {
      id: `${this.#options.id}-${index}`,
      role: "option",
      "data-key": index,
      "aria-selected": String(index === this.selectedIndex),
      "aria-posinset": index + 1,
      "aria-setsize": this.#rowCount,
      // Another item can move to this index during a click or a double click, so only the first press selects.
      onmousedown: ({ detail }) => detail !== 2 && this.selectRow(index),
      // Assistive technology clicks without a press.
      onclick: ({ detail }) => detail === 0 && this.selectRow(index),
    };
    return createElement("div", attributes, this.#options.renderCells(index));
  }

  #handleScroll() {
    this.renderRows();
    this.#options.onScroll?.();
  }

  #handleKey(event) {
    const pageRowCount = Math.floor(this.element.clientHeight / this.#options.rowHeight);
    const steps = {
      ArrowUp: -1,
      ArrowDown: 1,
      PageUp: -pageRowCount,
      PageDown: pageRowCount,
      Home: -Infinity,
      End: Infinity,
    };
    if (event.key in steps) this.selectRow(this.selectedIndex + steps[event.key]);
    else if (event.key === "Enter" && this.selectedIndex >= 0) this.#options.onActivate(this.selectedIndex);
    else return;
    event.preventDefault();
  }
}
