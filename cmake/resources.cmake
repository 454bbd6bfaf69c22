# Generates the header MODULE/resources.h from the text files in src/MODULE/resources. In namespace
# fedpool::MODULE::resources it defines the contents of each file under the file's name, with punctuation replaced by
# underscores, and the (name, contents) pairs of all files as kFiles.
function(embed_resources module)
  file(GLOB paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${module}/resources/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
  foreach(path ${paths})
    file(READ ${path} contents)
    get_filename_component(name ${path} NAME)
    string(MAKE_C_IDENTIFIER ${name} identifier)
    string(APPEND definitions "inline constexpr std::string_view ${identifier} = R\"resource(${contents})resource\";\n")
    string(APPEND entries "{\"${name}\", ${identifier}},")
  endforeach()
  file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/${module}/resources.h @ONLY CONTENT [[
#pragma once
#include <string_view>
#include <utility>
namespace fedpool::@module@::resources {
@definitions@
inline constexpr std::pair<std::string_view, std::string_view> kFiles[] = {@entries@};
}
]])
endfunction()
