package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.node.TextNode;

/**
 * A workbook's number, spelled as its cell shows it. It is text like any cell, so 5.10 may be a
 * code. But its point is surely a decimal one, and says nothing of the marks in cells of text.
 */
final class NumberCell extends TextNode {
  private static final long serialVersionUID = 1;

  private final boolean shownRounded;

  NumberCell(String text, boolean shownRounded) {
    super(text);
    this.shownRounded = shownRounded;
  }

  /** Whether it has more decimals than the cell shows, so that their number means nothing. */
  boolean isShownRounded() {
    return shownRounded;
  }
}
