// Changes the page in place. An element that stays keeps its focus, its text selection and a click in progress.

// Elements correspond by their data-key attribute, and otherwise by their order among the nodes of one type.
const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function updateNode(node, template) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== template.data) node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) === value) continue;
    // The content security policy forbids setting `style` as an attribute.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, ...template.childNodes);
}

// Like parent.replaceChildren(), but reuses the present nodes. A template is a node or a string.
export function updateChildren(parent, ...templates) {
  const unusedNodes = Map.groupBy(parent.childNodes, getKey);
  const children = templates.map((value) => {
    const template = value instanceof Node ? value : new Text(value);
    const node = unusedNodes.get(getKey(template))?.shift();
    if (node) updateNode(node, template);
    return node ?? template;
  });
  for (const node of [...unusedNodes.values()].flat()) node.remove();
  children.forEach((child, index) => {
    if (parent.childNodes[index] !== child) parent.insertBefore(child, parent.childNodes[index] ?? null);
  });
}
