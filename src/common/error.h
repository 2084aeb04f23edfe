#pragma once

#include <fmt/format.h>

#include <exception>
#include <string>
#include <string_view>
#include <utility>

namespace mpp {

// SQLSTATE values, named as in PostgreSQL's errcodes.txt.
namespace sqlstate {
inline constexpr std::string_view kConnectionFailure = "08006";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kFeatureNotSupported = "0A000";
inline constexpr std::string_view kCardinalityViolation = "21000";
inline constexpr std::string_view kNumericValueOutOfRange = "22003";
inline constexpr std::string_view kDatetimeFieldOverflow = "22008";
inline constexpr std::string_view kDivisionByZero = "22012";
inline constexpr std::string_view kInvalidParameterValue = "22023";
inline constexpr std::string_view kBadCopyFileFormat = "22P04";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kTransactionRollback = "40000";
inline constexpr std::string_view kSerializationFailure = "40001";
inline constexpr std::string_view kInsufficientPrivilege = "42501";
inline constexpr std::string_view kDiskFull = "53100";
inline constexpr std::string_view kOutOfMemory = "53200";
inline constexpr std::string_view kProgramLimitExceeded = "54000";
inline constexpr std::string_view kObjectNotInPrerequisiteState = "55000";
inline constexpr std::string_view kQueryCanceled = "57014";
inline constexpr std::string_view kIoError = "58030";
inline constexpr std::string_view kSnapshotTooOld = "72000";
inline constexpr std::string_view kInternalError = "XX000";
inline constexpr std::string_view kDataCorrupted = "XX001";
}  // namespace sqlstate

// The serializable fields of an error, as the client receives them.
struct ErrorInfo {
  std::string sqlstate;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;
};

class Error : public std::exception {
 public:
  explicit Error(ErrorInfo info) : info_(std::move(info)) {}
  Error(std::string_view code, std::string message, std::string detail = {}, std::string hint = {})
      : info_{std::string(code), std::move(message), std::move(detail), std::move(hint), {}} {}

  [[nodiscard]] const char* what() const noexcept override { return info_.message.c_str(); }
  [[nodiscard]] const ErrorInfo& get_info() const { return info_; }

 private:
  ErrorInfo info_;
};

template <typename... Arguments>
[[noreturn]] void throw_error(std::string_view code, fmt::format_string<Arguments...> format,
                              Arguments&&... arguments) {
  throw Error(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Converts the exception being handled. Precondition: called inside a catch block.
ErrorInfo describe_current_exception();

}  // namespace mpp
