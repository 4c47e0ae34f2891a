tfb_add_library(net tfb_base ${sodium_ARCHIVE})
# The static linker warns that getaddrinfo may load shared libraries. address.cpp restricts it to
# the built-in "files" and "dns" services, so it loads none.
