// Filters a list of pools or servers and shows it one page at a time.

import { createElement, formatCount, formatPlural, getElement } from "./elements.js";
import { updateChildren } from "./update.js";

// Uses the elements NOUN-filter and NOUN-pager. Calls `render` when the user changes the page or the filter.
export class PagedList {
  #pageIndex = 0;

  constructor(noun, pageSize, render) {
    Object.assign(this, { noun, pageSize, input: getElement(`${noun}-filter`), pager: getElement(`${noun}-pager`) });
    this.input.oninput = () => {
      this.#pageIndex = 0;
      render();
    };
    this.pager.onclick = (event) => {
      this.#pageIndex += Number(event.target.dataset.step ?? 0);
      render();
    };
  }

  get filter() {
    return this.input.value.trim().toLowerCase();
  }

  // Returns the items whose name contains the filter, or whose state or rack equals it. An equal name comes first.
  findMatches(items, compareItems) {
    const { filter } = this;
    const hasEqualName = (item) => item.name.toLowerCase() === filter;
    return items
      .filter((item) => item.name.toLowerCase().includes(filter) || [item.state, item.rack?.toLowerCase()].includes(filter))
      .sort((left, right) => hasEqualName(right) - hasEqualName(left) || compareItems(left, right));
  }

  // Updates the pager, and returns the items on the present page.
  selectPage(items) {
    const lastPageIndex = Math.max(0, Math.ceil(items.length / this.pageSize) - 1);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const begin = this.#pageIndex * this.pageSize;
    const page = items.slice(begin, begin + this.pageSize);
    const createButton = (label, step, disabled) => {
      const button = Object.assign(createElement("button", "", label), { disabled, hidden: lastPageIndex === 0 });
      button.dataset.step = step;
      return button;
    };
    const range = `${formatCount(begin + 1)} to ${formatCount(begin + page.length)} of `;
    this.pager.hidden = items.length === 0;
    updateChildren(this.pager,
      createElement("span", "muted", `${lastPageIndex > 0 ? range : ""}${formatPlural(items.length, this.noun)}`),
      createButton("Previous", -1, this.#pageIndex === 0), createButton("Next", 1, this.#pageIndex === lastPageIndex));
    return page;
  }
}
