// Serves the files of the operator page. They hold no data: the page calls the API with a token.

#include "api/router.h"

namespace bulkhead {
namespace {

struct PageFile {
  const char* content_type;
  const char* content;
};

constexpr PageFile kDocument = {
    "text/html; charset=utf-8",
#include "embedded/index.html.inc"
};
constexpr PageFile kStyleSheet = {
    "text/css; charset=utf-8",
#include "embedded/page.css.inc"
};
constexpr PageFile kScript = {
    "text/javascript; charset=utf-8",
#include "embedded/page.js.inc"
};

constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors "
    "'none'";

template <const PageFile& kFile>
Status serve_file(const CallPointer& call) {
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
  router.add_route({"GET", "/", Access::kPublic, serve_file<kDocument>});
  router.add_route({"GET", "/page.css", Access::kPublic, serve_file<kStyleSheet>});
  router.add_route({"GET", "/page.js", Access::kPublic, serve_file<kScript>});
}

}  // namespace bulkhead
