// Keeps the selections in the URL fragment, so that Back, a reload and a copied link restore them.

const SELECTOR_IDS = { finding: "node-selector", fault: "tree-selector" };

function getSelector(key) {
  return document.getElementById(SELECTOR_IDS[key]);
}

/** Sets the selector of `key` from the URL, and returns its index. */
function restoreSelection(key) {
  const index = Number(new URLSearchParams(location.hash.slice(1)).get(key));
  const selector = getSelector(key);
  selector.selectedIndex = selector.options[index] ? index : 0;
  return selector.selectedIndex;
}

function storeSelection(key, index) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.set(key, index);
  location.hash = parameters.toString();
}

function populateSelector(key, labels) {
  const selector = getSelector(key);
  selector.replaceChildren(...labels.map((label) => createElement("option", {}, label)));
  selector.addEventListener("change", () => storeSelection(key, selector.selectedIndex));
}

function createViewButton(key, index, label) {
  const button = createElement("button", { type: "button", class: "link" }, label);
  button.addEventListener("click", () => {
    storeSelection(key, index);
    getSelector(key).focus();
    getSelector(key).closest("section").scrollIntoView({ block: "nearest" });
  });
  return button;
}
