// Element and number helpers. Strings become text nodes, so the cluster's data is never parsed as HTML.

const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Keeps the nodes that have not changed, so that a selection of their text lasts and can be copied.
 * @type {(element: Element, ...children: Node[]) => void}
 */
export function replaceContent(element, ...children) {
  const previousChildren = [...element.childNodes];
  children.forEach((child, index) => {
    const previous = previousChildren[index];
    if (!previous) {
      element.append(child);
    } else if (!previous.cloneNode().isEqualNode(child.cloneNode())) {
      previous.replaceWith(child);
    } else if (previous instanceof Element) {
      replaceContent(previous, ...child.childNodes);
    }
  });
  previousChildren.slice(children.length).forEach((child) => child.remove());
}

/** @type {<T>(items: T[], getValue: (item: T) => number) => number} */
export function sumBy(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

/** @param {number} value */
export function formatCount(value) {
  return value > 0 && value < 0.5 ? "<1" : Math.round(value).toLocaleString("en-US");
}

/** @param {number} value */
export function formatCompact(value) {
  return COMPACT_FORMAT.format(value);
}

/** @type {(count: number, noun: string) => string} */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} timeMs */
export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleTimeString("en-GB");
}
