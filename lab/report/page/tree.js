// Draws the grandmasters and relays of one snapshot as a forest, roots at the top.

const TREE_MARGIN = 24;
const MAX_TREE_HEIGHT = 560;
/** Larger trees label only their roots, if those are few; every node has a tooltip. */
const MAX_LABEL_COUNT = 30;
const MAX_ROOT_LABEL_COUNT = 4;

function buildForest(snapshot) {
  const nodes = new Map();
  for (const [index, parent, state, radioCount] of snapshot.servers) {
    nodes.set(index, { index, parent, state, radioCount, children: [] });
  }
  for (const node of nodes.values()) nodes.get(node.parent)?.children.push(node);
  return nodes;
}

/** Returns each node's depth and column. Leaves take one column; a parent is centered on them. */
function computeTreeLayout(nodes) {
  const cells = new Map();
  let columnCount = 0;
  const layOutSubtree = (node, depth) => {
    if (cells.has(node.index)) return;
    const cell = { depth, column: 0 };
    cells.set(node.index, cell);
    const firstColumn = columnCount;
    for (const child of node.children) layOutSubtree(child, depth + 1);
    if (columnCount === firstColumn) columnCount += 1;
    cell.column = (firstColumn + columnCount) / 2;
  };
  for (const node of nodes.values()) if (node.parent === null) layOutSubtree(node, 0);
  // The nodes that remain are in a loop or below one.
  for (const node of nodes.values()) layOutSubtree(node, 0);
  const rowCount = [...cells.values()].reduce((count, cell) => Math.max(count, cell.depth + 1), 1);
  return { cells, columnCount, rowCount };
}

function createTreeEdge(from, to, isChanged) {
  // An edge within one row curves below it.
  const controlY = from.y === to.y ? from.y + 18 : (from.y + to.y) / 2;
  const d = `M${from.x},${from.y}C${from.x},${controlY} ${to.x},${controlY} ${to.x},${to.y}`;
  return createSvgElement("path", { d, class: isChanged ? "edge changed" : "edge" });
}

function describeTreeNode({ index, state, parent, radioCount }, names) {
  return `${names[index]}: ${state}, parent ${names[parent] ?? "none"}, ${radioCount} radios`;
}

function createTreeNode(node, { x, y }, radius, names) {
  const tooltip = describeTreeNode(node, names);
  const r = node.state === "stopped" ? Math.max(radius, 4) : radius;
  const attributes = { cx: x, cy: y, r, class: node.state, fill: `var(--${node.state})` };
  return createSvgElement("circle", attributes, createSvgElement("title", {}, tooltip));
}

/** Nodes keep their positions in `baseline`, and edges that differ from it are highlighted. */
function createTreeFigure({ snapshot, baseline, names, width, caption }) {
  const nodes = buildForest(snapshot);
  const baselineNodes = buildForest(baseline);
  const { cells, columnCount, rowCount } = computeTreeLayout(baselineNodes);
  const columnWidth = (width - 2 * TREE_MARGIN) / columnCount;
  const rowHeight = Math.min(50, MAX_TREE_HEIGHT / rowCount);
  const getPosition = (index) => ({
    x: TREE_MARGIN + cells.get(index).column * columnWidth,
    y: TREE_MARGIN + cells.get(index).depth * rowHeight,
  });
  const height = 2 * TREE_MARGIN + (rowCount - 1) * rowHeight;
  const svg = createSvgElement("svg", { width, height, role: "img", "aria-label": caption });
  for (const { index, parent } of nodes.values()) {
    if (!nodes.has(parent)) continue;
    const isChanged = baselineNodes.get(index).parent !== parent;
    svg.append(createTreeEdge(getPosition(parent), getPosition(index), isChanged));
  }
  const radius = Math.max(2, Math.min(6, columnWidth / 2));
  const rootCount = [...cells.values()].filter((cell) => cell.depth === 0).length;
  for (const node of nodes.values()) {
    const position = getPosition(node.index);
    svg.append(createTreeNode(node, position, radius, names));
    const isLabeledRoot = cells.get(node.index).depth === 0 && rootCount <= MAX_ROOT_LABEL_COUNT;
    if (nodes.size <= MAX_LABEL_COUNT || isLabeledRoot) {
      svg.append(createSvgText(position.x, position.y - 10, "middle", names[node.index]));
    }
  }
  const positions = [...cells.keys()].map((index) => ({
    ...getPosition(index),
    getText: () => describeTreeNode(nodes.get(index), names),
  }));
  const readout = createReadout(svg, createSvgElement("circle", { r: radius + 3 }), positions);
  const children = [createElement("figcaption", {}, caption), svg, readout];
  return createElement("figure", { style: `width: ${width}px` }, ...children);
}
