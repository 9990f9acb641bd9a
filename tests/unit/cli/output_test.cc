#include "cli/output.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "cli/shell.h"
#include "dev/subprocess.h"

namespace bulkhead {
namespace {

TEST(OutputTest, AlignsColumnsAndKeepsEachRowOnOneLine) {
  EXPECT_EQ(format_table({{"NAME", "HOST", "SIZE"}, {"two\nlines", "", "1"}}),
            "NAME       HOST  SIZE\n"
            "two lines  -     1\n");
}

TEST(OutputTest, ReplacesControlCharacters) { EXPECT_EQ(sanitize_text("\x1b[2J\r\n"), "?[2J?\n"); }

RC_GTEST_PROP(OutputTest, QuotesTextAsOneShellWord, ()) {
  const auto text =
      *rc::gen::container<std::string>(rc::gen::elementOf(std::string("z '\"\\$*\n")));
  const auto output = run_program({"sh", "-c", "printf '<%s>' " + quote_for_shell(text)});
  RC_ASSERT(output.value_or("") == fmt::format("<{}>", text));
}

}  // namespace
}  // namespace bulkhead
