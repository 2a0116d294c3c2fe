package io.evenkeel.http;

/** Matches names against patterns in which {@code *} stands for any run of characters. */
public final class Glob {
  private Glob() {}

  /** Takes each piece between stars at its first place, so it never backtracks. */
  public static boolean matches(String pattern, String name) {
    if (pattern.indexOf('*') < 0) {
      return pattern.equals(name);
    }
    String[] pieces = pattern.split("\\*", -1);
    if (!name.startsWith(pieces[0])) {
      return false;
    }
    int position = pieces[0].length();
    for (int i = 1; i < pieces.length - 1; i++) {
      int found = name.indexOf(pieces[i], position);
      if (found < 0) {
        return false;
      }
      position = found + pieces[i].length();
    }
    String last = pieces[pieces.length - 1];
    return name.length() - position >= last.length() && name.endsWith(last);
  }
}
