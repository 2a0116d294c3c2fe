package io.evenkeel.tools.bench;

import io.evenkeel.runtime.CommandException;

/** Part {@code index} of {@code count} takes every count-th batch, write and search. */
public record Part(int index, int count) {
  public static final Part WHOLE = new Part(0, 1);

  public Part {
    if (index < 0 || index >= count) {
      throw new CommandException("Parts are numbered from 0/N to one less than N/N.");
    }
  }

  static Part parse(String text) {
    if (!text.matches("\\d{1,6}/\\d{1,6}")) {
      throw new CommandException("'" + text + "' is not a part such as 0/8.");
    }
    String[] numbers = text.split("/", -1);
    return new Part(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  boolean whole() {
    return count == 1;
  }

  /** This part's lowest number that is at least {@code from}. */
  long firstFrom(long from) {
    return from + Math.floorMod(index - from, count);
  }
}
