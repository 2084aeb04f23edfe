#include "execution/load/object_stream.h"

#include "execution/load/arrow_loader.h"

namespace mpp {

ObjectStream::ObjectStream(const CopySource& source, CancelCheck check_cancel)
    : source_(source),
      store_(load_arrow_module().open_object_store(source.store_access.value(),
                                                   std::move(check_cancel))) {}

std::unique_ptr<FileReader> ObjectStream::open_input() {
  check_no_surplus_object();
  return store_->open_object(source_.text, source_.listed_file);
}

void ObjectStream::check_output_names() {
  check_no_surplus_object();
  if (!store_->find_object(source_.text)) return;
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format("object \"{}\" already exists", source_.text),
              "If one node failed, the objects would mix the rows of two exports.",
              "Put {export_id} in the URL, or delete the objects of the earlier export.");
}

void ObjectStream::check_no_surplus_object() {
  if (source_.surplus_path.empty() || !store_->find_object(source_.surplus_path)) return;
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format("object \"{}\" exists, but the statement has only {} inputs or outputs",
                          source_.surplus_path, source_.source_count),
              "", "Load the objects with a glob, or export to another URL.");
}

}  // namespace mpp
