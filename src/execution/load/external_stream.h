#pragma once

#include <sys/types.h>

#include <atomic>
#include <filesystem>
#include <string>
#include <string_view>

#include "common/error.h"
#include "execution/copy_format.h"
#include "execution/load/local_file.h"
#include "execution/load/object_stream.h"

namespace mpp {

// `input_name` describes an input that cannot show how many inputs exist, for example a program.
Error make_input_count_error(std::string_view input_name, uint32_t node_count);

// A file, an object or a program of COPY with ON_NODES, as either its input or its output. Methods
// block, and throw Error after a failure or once `is_stopped` is set. The destructor kills the
// program, and removes an output file that was not published. export_protocol.h has the steps of an
// output.
class ExternalStream {
 public:
  ExternalStream(const CopySource& source, const std::atomic<bool>& is_stopped);
  ExternalStream(const ExternalStream&) = delete;
  ~ExternalStream();

  // Returns the id of the export that wrote the file, or 0 if that is unknown.
  uint64_t open_input();
  size_t read_bytes(char* buffer, size_t capacity);
  // Gives the open file or object to the caller. The result must not outlive this object.
  std::unique_ptr<FileReader> release_reader();
  // Waits for the program, and throws if it failed.
  void finish_input();

  // Throws if the output would exist beside, or a program would replace, a file of another export.
  void check_output_names();
  // A regular file is written under a temporary name in its directory. Waits for a FIFO's reader.
  void open_output();
  void write_bytes(std::string_view bytes);
  // Makes the temporary file durable.
  void flush_output();
  [[nodiscard]] bool has_temporary_file() const { return !temporary_path_.empty(); }
  // Moves the file that the output replaces into a new directory beside it. The destructor moves it
  // back, unless commit_output() was called.
  void withdraw_previous_file();
  void commit_output() { is_committed_ = true; }
  // Renames the temporary file, or ends the program's input and waits for its exit.
  void publish_output();
  // After commit_output(), removes all withdrawn versions of the file. Otherwise moves this one
  // back.
  void close_output();

 private:
  // Returns 0 or the error number.
  int restore_previous_file();
  void check_no_surplus_file() const;
  void check_program_has_written_output() const;
  void open_existing_output();
  void overwrite_previous_file();
  void check_is_running() const;
  void wait_for_event(short event) const;
  [[noreturn]] void throw_stream_error(std::string_view action, int error_number) const;
  // Connects `descriptor_` to the program's STDIN_FILENO or STDOUT_FILENO.
  void start_program(int program_descriptor);
  // Closes `descriptor_`. Throws unless the program's exit code is 0 or `accepted_exit_code`.
  void wait_for_program(int accepted_exit_code = 0);

  const CopySource& source_;
  const std::atomic<bool>& is_stopped_;
  std::optional<ObjectStream> object_;
  std::unique_ptr<FileReader> object_reader_;
  int descriptor_ = -1;
  // The pipe to the program's watchdog; see start_program().
  int watchdog_descriptor_ = -1;
  pid_t pid_ = 0;
  // Empty unless the temporary file exists.
  std::string temporary_path_;
  std::filesystem::path final_path_;
  // Empty unless the previous file is withdrawn.
  std::filesystem::path previous_path_;
  // The temporary file could not get the previous file's owner, group or ACL.
  bool must_overwrite_ = false;
  bool is_committed_ = false;
};

}  // namespace mpp
