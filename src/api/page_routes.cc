// Serves the files of the operator page. They hold no data: the page calls the API with a token.

#include <array>

#include "api/router.h"

namespace bulkhead {
namespace {

struct PageFile {
  std::string_view path;
  const char* content_type;
  const char* content;
};

constexpr const char* kScriptType = "text/javascript; charset=utf-8";
// clang-format off
constexpr auto kPageFiles = std::to_array<PageFile>({
    {"/", "text/html; charset=utf-8",
#include "embedded/index.html.inc"
    }, {"/page.css", "text/css; charset=utf-8",
#include "embedded/page.css.inc"
    }, {"/page.js", kScriptType,
#include "embedded/page.js.inc"
    }, {"/dom.js", kScriptType,
#include "embedded/dom.js.inc"
    }, {"/format.js", kScriptType,
#include "embedded/format.js.inc"
    }, {"/feed.js", kScriptType,
#include "embedded/feed.js.inc"
    }, {"/tables.js", kScriptType,
#include "embedded/tables.js.inc"
    }, {"/traffic.js", kScriptType,
#include "embedded/traffic.js.inc"
    }, {"/zone.js", kScriptType,
#include "embedded/zone.js.inc"
    }, {"/views.js", kScriptType,
#include "embedded/views.js.inc"
    }});
// clang-format on

constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors "
    "'none'";

template <std::size_t kIndex>
Status serve_file(const CallPointer& call) {
  constexpr const PageFile& kFile = kPageFiles[kIndex];
  call->on_finished(*call,
                    HttpResponse{.headers = {{"Content-Type", kFile.content_type},
                                             {"Content-Security-Policy", kContentSecurityPolicy},
                                             {"X-Content-Type-Options", "nosniff"},
                                             {"Cache-Control", "no-cache"}},
                                 .body = kFile.content});
  return {};
}

}  // namespace

void add_page_routes(Router& router) {
  [&]<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    (router.add_route(
         {"GET", std::string(kPageFiles[kIndexes].path), Access::kPublic, serve_file<kIndexes>}),
     ...);
  }
  (std::make_index_sequence<kPageFiles.size()>());
}

}  // namespace bulkhead
