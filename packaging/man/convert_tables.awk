# Converts each Markdown table row to a definition, because wide cells do not fit a terminal.
BEGIN { FS = " *[|] *" }

!/^\|/ { row_count = 0; print; next }

++row_count == 1 { split($0, headings) }

row_count > 2 {
  printf "%s\n: ", $2
  separator = ""
  for (column = 3; column < NF; column++) {
    if ($column == "") continue
    printf "%s%s%s", separator, (NF > 4 ? headings[column] ": " : ""), $column
    separator = "  \n    "
  }
  print "\n"
}
