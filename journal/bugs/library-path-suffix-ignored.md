# The library's `remove_file("g/.")` deleted the file `g`

A tester, a model, reported it without a script. `std::path::Path` omits a final slash or `.`, so every call by path ignored them. `write("g/")` truncated `g` too.

A walk now requires a directory after either suffix, and a call that changes a name refuses a final `.`. `final_slash_or_dot_names_only_a_directory` shows it.
Programs that passed such paths for files now get an error, as from `std::fs`.
