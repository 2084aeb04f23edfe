#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <string_view>

namespace jarrow {

// Day index 0.
inline constexpr std::chrono::sys_days kFirstDate = std::chrono::year{2022} / 1 / 1;

// Writes rows to standard output. No value may need quoting.
class CsvWriter {
 public:
  ~CsvWriter() { flush_buffer(); }
  void write_null() { buffer_ += ','; }
  void write_text(std::string_view text) { (buffer_ += text) += ','; }
  void write_bool(bool value) { write_text(value ? "true" : "false"); }
  void write_int(int64_t value) { write_label("", value, 1); }
  void write_label(std::string_view prefix, int64_t number, int width) {
    append_digits(prefix, number, width);
    buffer_ += ',';
  }
  void write_decimal(int64_t unscaled, int scale) {
    const int64_t divisor = std::array{1, 10, 100, 1000, 10000}[scale];
    append_digits(unscaled < 0 ? "-" : "", std::abs(unscaled) / divisor, 1);
    write_label(".", std::abs(unscaled) % divisor, scale);
  }
  void write_date(int64_t day_index) {
    append_date(day_index);
    buffer_ += ',';
  }
  void write_timestamp(int64_t second_index) {
    append_date(second_index / 86400);
    append_digits(" ", second_index / 3600 % 24, 2);
    append_digits(":", second_index / 60 % 60, 2);
    write_label(":", second_index % 60, 2);
  }
  void end_row() {
    buffer_.back() = '\n';
    if (buffer_.size() > (1 << 20)) flush_buffer();
  }

 private:
  void append_digits(std::string_view prefix, int64_t number, int width) {
    char digits[24];
    const int length = std::to_chars(digits, digits + sizeof digits, number).ptr - digits;
    buffer_.append(prefix).append(std::max(0, width - length), '0').append(digits, length);
  }
  void append_date(int64_t day_index) {
    const std::chrono::year_month_day date{kFirstDate + std::chrono::days{day_index}};
    append_digits("", static_cast<int>(date.year()), 4);
    append_digits("-", static_cast<unsigned>(date.month()), 2);
    append_digits("-", static_cast<unsigned>(date.day()), 2);
  }
  void flush_buffer() {
    if (std::fwrite(buffer_.data(), 1, buffer_.size(), stdout) != buffer_.size()) std::_Exit(1);
    buffer_.clear();
  }
  std::string buffer_;
};

}  // namespace jarrow
