#include "storage/segment_tree.h"

#include <algorithm>
#include <utility>

#include "storage/encoding/row_selection.h"

namespace mpp {
namespace {

constexpr size_t kMaxChildCount = 16;

SegmentTotals count_segment(const VisibleSegment& visible) {
  if (!visible.segment) return {};
  return {1, visible.row_count, get_row_group_count(visible.row_count)};
}

// A column stays listed only if both lists have it.
void widen_bounds(std::vector<ColumnBounds>& list, BoundsList other_list) {
  size_t kept_count = 0;
  for (const ColumnBounds& bounds : list) {
    if (const ColumnBounds* other = find_bounds(other_list, bounds.column_number)) {
      list[kept_count++] = {bounds.column_number, unite_ranges(bounds.range, other->range),
                            bounds.has_nulls || other->has_nulls};
    }
  }
  list.resize(kept_count);
}

}  // namespace

SegmentTotals& SegmentTotals::operator+=(const SegmentTotals& other) {
  return *this = {segment_count + other.segment_count, row_count + other.row_count,
                  row_group_count + other.row_group_count};
}

SegmentTotals& SegmentTotals::operator-=(const SegmentTotals& other) {
  return *this = {segment_count - other.segment_count, row_count - other.row_count,
                  row_group_count - other.row_group_count};
}

// A leaf has one segment and no children. All leaves have the same depth.
struct SegmentTree::Node {
  using Pointer = std::shared_ptr<Node>;

  // Replaces `node` by a copy if another tree shares it.
  static Node& make_exclusive(Pointer& node) {
    // Taking and releasing a reference synchronizes with the earlier owners on other threads, so
    // their reads precede the change. use_count() alone is a relaxed load, and gives no such order.
    if (const Pointer reference = node; reference.use_count() > 2) {
      node = std::make_shared<Node>(*reference);
    }
    return *node;
  }

  static Pointer make_parent(std::vector<Pointer> nodes) {
    auto parent = std::make_shared<Node>();
    parent->children = std::move(nodes);
    parent->summarize_children();
    return parent;
  }

  [[nodiscard]] bool is_leaf() const { return children.empty(); }

  // Returns the index of the first child with an id of at least `segment_id`, or of the last child.
  [[nodiscard]] ptrdiff_t find_child(SegmentId segment_id) const {
    return std::ranges::lower_bound(children.begin(), children.end() - 1, segment_id, {},
                                    &Node::last_id) -
           children.begin();
  }

  void include_node(const Node& node) {
    last_id = std::max(last_id, node.last_id);
    totals += node.totals;
    widen_bounds(bounds, node.bounds);
  }

  void summarize_children() {
    last_id = 0;
    totals = {};
    bounds = children.front()->bounds;
    for (const Pointer& child : children) include_node(*child);
  }

  // Returns the new right sibling if this node was split.
  Pointer insert_leaf(const Pointer& leaf) {
    include_node(*leaf);
    const auto child = children.begin() + find_child(leaf->last_id);
    if ((*child)->is_leaf()) {
      children.insert((*child)->last_id < leaf->last_id ? child + 1 : child, leaf);
    } else if (Pointer sibling = make_exclusive(*child).insert_leaf(leaf)) {
      children.insert(child + 1, std::move(sibling));
    }
    if (children.size() <= kMaxChildCount) return nullptr;
    // Ids ascend, so the left node stays full.
    Pointer sibling = make_parent({children.back()});
    children.pop_back();
    summarize_children();
    return sibling;
  }

  void replace_segment(VisibleSegment visible) {
    if (is_leaf()) {
      totals = count_segment(visible);
      segment = std::move(visible);
      return;
    }
    Node& child = make_exclusive(children[find_child(visible.segment_id)]);
    totals -= child.totals;
    child.replace_segment(std::move(visible));
    totals += child.totals;
  }

  // Returns false if no segment remains below `pointer`.
  static bool erase_leaf(Pointer& pointer, SegmentId segment_id) {
    if (pointer->is_leaf()) return false;
    Node& node = make_exclusive(pointer);
    const auto child = node.children.begin() + node.find_child(segment_id);
    if (!erase_leaf(*child, segment_id)) {
      node.children.erase(child);
    } else if (child != node.children.begin() &&
               child[-1]->children.size() + (*child)->children.size() <= kMaxChildCount) {
      Node& sibling = make_exclusive(child[-1]);
      std::ranges::copy((*child)->children, std::back_inserter(sibling.children));
      sibling.include_node(**child);
      node.children.erase(child);
    }
    if (node.children.empty()) return false;
    node.summarize_children();
    return true;
  }

  void visit_segments(BoundsTest test, Visitor visit, SegmentId first_id) const {
    if (last_id < first_id || !test(bounds)) return;
    if (is_leaf()) return visit(segment, bounds);
    for (const Pointer& child : children) child->visit_segments(test, visit, first_id);
  }

  SegmentId last_id = 0;
  std::vector<ColumnBounds> bounds;
  std::vector<Pointer> children;
  SegmentTotals totals;
  VisibleSegment segment;
};

void SegmentTree::insert_segment(VisibleSegment segment, std::vector<ColumnBounds> bounds) {
  auto leaf = std::make_shared<Node>(segment.segment_id, std::move(bounds));
  leaf->replace_segment(std::move(segment));
  if (!root_) {
    root_ = Node::make_parent({std::move(leaf)});
  } else if (Node::Pointer sibling = Node::make_exclusive(root_).insert_leaf(leaf)) {
    root_ = Node::make_parent({root_, std::move(sibling)});
  }
}

void SegmentTree::replace_segment(VisibleSegment segment) {
  Node::make_exclusive(root_).replace_segment(std::move(segment));
}

void SegmentTree::erase_segment(SegmentId segment_id) {
  if (!Node::erase_leaf(root_, segment_id)) return root_.reset();
  while (root_->children.size() == 1 && !root_->children.front()->is_leaf()) {
    root_ = Node::Pointer(root_->children.front());
  }
}

void SegmentTree::visit_segments(BoundsTest test, Visitor visit, SegmentId first_id) const {
  if (root_) root_->visit_segments(test, visit, first_id);
}

void SegmentTree::visit_all_segments(Visitor visit) const {
  visit_segments([](BoundsList) { return true; }, visit);
}

void SegmentTree::visit_segment(SegmentId segment_id, Visitor visit) const {
  const Node* node = root_.get();
  if (node == nullptr) return;
  while (!node->is_leaf()) node = node->children[node->find_child(segment_id)].get();
  if (node->last_id == segment_id) visit(node->segment, node->bounds);
}

SegmentTotals SegmentTree::get_totals() const { return root_ ? root_->totals : SegmentTotals(); }

SegmentId SegmentTree::get_last_id() const { return root_ ? root_->last_id : 0; }

}  // namespace mpp
