#pragma once

#include "execution/copy_format.h"
#include "formats/object_store.h"

namespace mpp {

// The part of ExternalStream for a source that is a URL. Methods block, and throw Error.
class ObjectStream {
 public:
  // Precondition: `source` has store_access.
  ObjectStream(const CopySource& source, CancelCheck check_cancel);

  // The result must not outlive this object.
  std::unique_ptr<FileReader> open_input();
  // A store cannot replace the objects of all nodes at once, so none of them may exist.
  void check_output_names();
  void open_output() { writer_ = store_->create_object(source_.text); }
  ObjectWriter& get_writer() { return *writer_; }

 private:
  void check_no_surplus_object();

  const CopySource& source_;
  const std::unique_ptr<ObjectStore> store_;
  std::unique_ptr<ObjectWriter> writer_;
};

}  // namespace mpp
