#pragma once

// An S3-compatible store, as a part of the interface of pg_mpp_arrow.so. Methods block and throw
// Error. They repeat a request that is throttled or whose connection breaks.

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/streams.h"

namespace mpp {

// Called every few milliseconds while a caller waits for the store. It throws to end the wait.
using CancelCheck = std::function<void()>;

// The object keeps its previous content, or stays absent, until publish_object() is called.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;
  virtual void write_bytes(std::string_view bytes) = 0;
  // Waits for the parts that are being uploaded.
  virtual void flush_parts() = 0;
  virtual void publish_object() = 0;
};

enum class ListingDepth : uint8_t { kChildren, kDescendants };

// Thread-safe. It must outlive its readers and writers.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Returns the objects below `directory_url`, which ends with a slash, in byte order. With
  // kChildren, it also returns each subdirectory, with a final slash.
  virtual std::vector<InputFile> list_objects(const std::string& directory_url,
                                              ListingDepth depth) = 0;
  virtual std::optional<InputFile> find_object(const std::string& url) = 0;
  // The reader throws if the object differs from `listed`, or changes while it is read. Without
  // `listed`, it reads the current version.
  virtual std::unique_ptr<FileReader> open_object(const std::string& url,
                                                  const std::optional<InputFile>& listed) = 0;
  virtual std::unique_ptr<ObjectWriter> create_object(const std::string& url) = 0;
  // Succeeds for an absent object too.
  virtual void delete_object(const std::string& url) = 0;
};

}  // namespace mpp
