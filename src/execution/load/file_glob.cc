#include "execution/load/file_glob.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include <deque>
#include <filesystem>
#include <map>
#include <set>

#include "common/url.h"
#include "execution/load/local_file.h"

namespace mpp {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAnyDepth = "**";
// Each `**` inside a name doubles the number of alternatives.
constexpr size_t kMaxAlternativeCount = 64;

// The path of a directory ends with a slash, or is empty for the working directory.
class DirectoryTree {
 public:
  struct Status {
    bool is_directory = false;
    bool is_link = false;
    // Equal for all paths of one directory.
    std::string identity;
  };

  virtual ~DirectoryTree() = default;
  // Returns nothing if `directory` is absent or a file.
  virtual std::vector<std::string> list_names(const std::string& directory) = 0;
  virtual std::optional<Status> find_entry(const std::string& path) = 0;
  virtual InputFile inspect_file(const std::string& path) = 0;
};

class LocalTree final : public DirectoryTree {
 public:
  LocalTree(const std::string& pattern, const CancelCheck& check_cancel)
      : pattern_(pattern), check_cancel_(check_cancel) {}

  std::vector<std::string> list_names(const std::string& directory) override {
    check_cancel_();
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(directory.empty() ? "." : directory, error), end;
         entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) check_is_absent(directory, error.value());
    std::ranges::sort(names);
    return names;
  }

  std::optional<Status> find_entry(const std::string& path) override {
    struct stat status;
    if (lstat(path.c_str(), &status) != 0) {
      check_is_absent(path, errno);
      return std::nullopt;
    }
    const bool is_link = S_ISLNK(status.st_mode);
    if (is_link && stat(path.c_str(), &status) != 0) check_is_absent(path, errno);
    return Status{S_ISDIR(status.st_mode), is_link,
                  fmt::format("{}:{}", status.st_dev, status.st_ino)};
  }

  InputFile inspect_file(const std::string& path) override { return inspect_local_file(path); }

 private:
  void check_is_absent(const std::string& path, int error_number) const {
    if (error_number == ENOENT || error_number == ENOTDIR) return;
    throw_error(sqlstate::kIoError, "could not read all directories of \"{}\": {}: {}", pattern_,
                path, std::generic_category().message(error_number));
  }

  const std::string& pattern_;
  const CancelCheck& check_cancel_;
};

// Lists everything below the first directory with a wildcard at once, since a request returns
// 1,000 objects, but only one directory.
class ObjectTree final : public DirectoryTree {
 public:
  ObjectTree(ObjectStore& store, std::string root, ListingDepth depth)
      : store_(store), root_(std::move(root)), depth_(depth) {
    add_listing(root_, depth);
  }

  std::vector<std::string> list_names(const std::string& directory) override {
    const bool is_listed = depth_ == ListingDepth::kDescendants && directory.starts_with(root_);
    if (!is_listed && !names_.contains(directory)) add_listing(directory, ListingDepth::kChildren);
    const std::set<std::string>& names = names_[directory];
    return {names.begin(), names.end()};
  }

  std::optional<Status> find_entry(const std::string& path) override {
    if (directories_.contains(path)) return Status{.is_directory = true, .identity = path};
    return objects_.contains(path) ? std::optional(Status()) : std::nullopt;
  }

  InputFile inspect_file(const std::string& path) override {
    if (const auto entry = objects_.find(path); entry != objects_.end()) return entry->second;
    throw_error(get_file_sqlstate(EISDIR), "\"{}\" is not a regular file", path);
  }

 private:
  void add_listing(const std::string& directory, ListingDepth depth) {
    names_[directory];
    for (InputFile& object : store_.list_objects(directory, depth)) {
      const std::string& path = object.path;
      for (size_t begin = directory.size(); begin < path.size();) {
        const size_t end = std::min(path.find('/', begin), path.size());
        names_[path.substr(0, begin)].insert(path.substr(begin, end - begin));
        if (end < path.size()) directories_.insert(path.substr(0, end));
        begin = end + 1;
      }
      if (!path.ends_with('/')) objects_.emplace(path, object);
    }
  }

  ObjectStore& store_;
  const std::string root_;
  const ListingDepth depth_;
  std::map<std::string, std::set<std::string>> names_;
  // Without the final slash.
  std::set<std::string> directories_;
  std::map<std::string, InputFile> objects_;
};

// Returns the directory that precedes the first wildcard or escape.
std::string get_fixed_directory(const std::string& pattern) {
  return pattern.substr(0, pattern.rfind('/', pattern.find_first_of("*?[\\")) + 1);
}

using Components = std::vector<std::string>;

// Appends equivalents of `pattern` in which `**` is a whole component, and not the last one.
void add_alternatives(const std::string& pattern, std::vector<Components>& alternatives) {
  for (size_t begin = 0; begin < pattern.size(); ++begin) {
    if (pattern[begin] == '\\')
      ++begin;
    else if (pattern.compare(begin, kAnyDepth.size(), kAnyDepth) == 0) {
      const size_t end = std::min(pattern.find_first_not_of('*', begin), pattern.size());
      const bool starts_name = begin == 0 || pattern[begin - 1] == '/';
      const bool ends_name = end < pattern.size() && pattern[end] == '/';
      if (starts_name && ends_name && end - begin == kAnyDepth.size()) continue;
      const std::string prefix = pattern.substr(0, begin);
      const std::string suffix = pattern.substr(end);
      if (!starts_name) add_alternatives(prefix + '*' + suffix, alternatives);
      return add_alternatives(
          prefix + (starts_name ? "**" : "*/**") + (ends_name ? "" : "/*") + suffix, alternatives);
    }
  }
  if (alternatives.size() == kMaxAlternativeCount)
    throw Error(sqlstate::kProgramLimitExceeded, "the glob has too many occurrences of **");
  alternatives.push_back(absl::StrSplit(pattern, '/'));
}

class GlobWalker {
 public:
  GlobWalker(DirectoryTree& tree, const std::string& pattern)
      : tree_(tree), pattern_(pattern), root_(get_fixed_directory(pattern)) {}

  std::vector<InputFile> list_matches() {
    std::vector<Components> alternatives;
    add_alternatives(pattern_.substr(root_.size()), alternatives);
    for (const Components& components : alternatives) {
      visit_directory(root_, components);
      // A directory that a link also leads to keeps its own name, which may supply a column.
      for (; !links_.empty(); links_.pop_front()) {
        const auto [directory, identity, remainder] = links_.front();
        if (visited_.emplace(identity, remainder.data()).second)
          visit_directory(directory, remainder);
      }
    }
    if (paths_.empty()) throw_error(kUndefinedFileSqlstate, "no file matches \"{}\"", pattern_);
    std::vector<InputFile> files;
    for (const std::string& path : paths_) {
      check_parents(path);
      files.push_back(tree_.inspect_file(path));
    }
    return files;
  }

 private:
  using Remainder = std::span<const std::string>;

  void visit_directory(const std::string& directory, Remainder components) {
    const std::string& component = components.front();
    if (component == kAnyDepth) return visit_descendants(directory, components);
    if (component.find_first_of("*?[\\") == component.npos)
      return visit_match(directory + component, components.subspan(1));
    for (const std::string& name : tree_.list_names(directory)) {
      if (fnmatch(component.c_str(), name.c_str(), FNM_PERIOD) == 0)
        visit_match(directory + name, components.subspan(1));
    }
  }

  void visit_match(const std::string& path, Remainder components) {
    if (!components.empty()) return visit_directory(path + '/', components);
    const std::optional<DirectoryTree::Status> status = tree_.find_entry(path);
    // With `**`, the pattern itself selects the files in such a directory.
    if (status && !(status->is_directory && absl::StrContains(pattern_, kAnyDepth)))
      paths_.insert(path);
  }

  // Follows links, but visits each directory once.
  void visit_descendants(const std::string& directory, Remainder components) {
    if (const auto status = tree_.find_entry(directory + '.'))
      visited_.emplace(status->identity, components.data());
    visit_directory(directory, components.subspan(1));
    for (const std::string& name : tree_.list_names(directory)) {
      if (name.starts_with('.')) continue;
      const std::optional<DirectoryTree::Status> status = tree_.find_entry(directory + name);
      if (!status || !status->is_directory) continue;
      if (status->is_link) {
        links_.emplace_back(directory + name + '/', status->identity, components);
      } else if (visited_.emplace(status->identity, components.data()).second) {
        visit_descendants(directory + name + '/', components);
      }
    }
  }

  void check_parents(const std::string& path) {
    const size_t min_length = is_object_url(path) ? kObjectUrlPrefix.size() : 0;
    for (size_t end = path.rfind('/'); end != path.npos && end > min_length;
         end = path.rfind('/', end - 1)) {
      const std::string directory = path.substr(0, end + 1);
      if (!checked_directories_.insert(directory).second) return;
      if (directory.size() > root_.size() && directory.ends_with("/_temporary/")) {
        throw Error(sqlstate::kObjectNotInPrerequisiteState,
                    fmt::format("\"{}\" matches the uncommitted output of a job in \"{}\"",
                                pattern_, directory),
                    "", "Wait for the job, or remove that directory.");
      }
      if (const char* format = find_table_format(directory)) {
        throw Error(
            sqlstate::kFeatureNotSupported,
            fmt::format("\"{}\" matches files of the {} table \"{}\"", pattern_, format, directory),
            "Those files also have the rows that were deleted or replaced.",
            "Export the table's current rows to plain Parquet files, and load those.");
      }
    }
  }

  // Returns null for a plain directory.
  const char* find_table_format(const std::string& directory) {
    try {
      const std::vector<std::string> names = tree_.list_names(directory);
      const auto has_name = [&](const char* name) {
        return std::ranges::binary_search(names, name);
      };
      if (has_name("_delta_log")) return "Delta";
      if (has_name(".hoodie")) return "Hudi";
      const auto is_metadata = [](const std::string& name) {
        return absl::StrContains(name, ".metadata.json");
      };
      if (has_name("metadata") &&
          std::ranges::any_of(tree_.list_names(directory + "metadata/"), is_metadata)) {
        return "Iceberg";
      }
    } catch (const Error& error) {
      // A role may have access to only the directory that the pattern names.
      const std::string& code = error.get_info().sqlstate;
      const bool is_denied = code == sqlstate::kInsufficientPrivilege ||
                             (code == sqlstate::kIoError && !is_object_url(directory));
      if (!is_denied) throw;
    }
    return nullptr;
  }

  DirectoryTree& tree_;
  const std::string& pattern_;
  const std::string root_;
  std::set<std::string> paths_;
  // The identity of a directory, and the `**` that has reached it.
  std::set<std::pair<std::string, const std::string*>> visited_;
  // The path and the identity of a directory, and the components from that `**` on.
  std::deque<std::tuple<std::string, std::string, Remainder>> links_;
  std::set<std::string> checked_directories_;
};

}  // namespace

std::vector<InputFile> list_local_matches(const std::string& pattern,
                                          const CancelCheck& check_cancel) {
  LocalTree tree(pattern, check_cancel);
  return GlobWalker(tree, pattern).list_matches();
}

std::vector<InputFile> list_object_matches(const std::string& pattern, ObjectStore& store) {
  const std::string root = get_fixed_directory(pattern);
  if (root == kObjectUrlPrefix)
    throw_error(sqlstate::kInvalidParameterValue, "the bucket of \"{}\" has a wildcard", pattern);
  const bool has_one_level =
      pattern.find('/', root.size()) == pattern.npos && !absl::StrContains(pattern, kAnyDepth);
  ObjectTree tree(store, root,
                  has_one_level ? ListingDepth::kChildren : ListingDepth::kDescendants);
  return GlobWalker(tree, pattern).list_matches();
}

}  // namespace mpp
