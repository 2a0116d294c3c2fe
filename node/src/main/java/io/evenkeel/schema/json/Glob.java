package io.evenkeel.schema.json;

/** A pattern for field names, in which {@code *} stands for any characters. */
public record Glob(String pattern, boolean isLiteral) {
  public Glob(String pattern) {
    this(pattern, pattern.indexOf('*') < 0);
  }

  public boolean matches(String name) {
    if (isLiteral) {
      return pattern.equals(name);
    }
    int at = lastStarIn(name);
    String tail = tail();
    return at >= 0 && name.length() - tail.length() >= at && name.endsWith(tail);
  }

  /** The first place in a name at which the last star can begin, or -1. */
  private int lastStarIn(String name) {
    int star = pattern.indexOf('*');
    if (!name.regionMatches(0, pattern, 0, star)) {
      return -1;
    }
    int at = star;
    for (int next = pattern.indexOf('*', star + 1);
        next >= 0;
        next = pattern.indexOf('*', star + 1)) {
      int found = name.indexOf(pattern.substring(star + 1, next), at);
      if (found < 0) {
        return -1;
      }
      at = found + next - star - 1;
      star = next;
    }
    return at;
  }

  private String tail() {
    return pattern.substring(pattern.lastIndexOf('*') + 1);
  }

  /** Whether some name matches both. */
  public boolean overlaps(Glob other) {
    if (isLiteral || other.isLiteral) {
      return isLiteral ? other.matches(pattern) : matches(other.pattern);
    }
    int head = Math.min(pattern.indexOf('*'), other.pattern.indexOf('*'));
    String tail = tail();
    String otherTail = other.tail();
    return pattern.regionMatches(0, other.pattern, 0, head)
        && (tail.endsWith(otherTail) || otherTail.endsWith(tail));
  }

  /** Whether the pattern could match some path within the object at this one. */
  public boolean reachesInto(String path) {
    String within = path + ".";
    return pattern.startsWith(within)
        || (!isLiteral && within.regionMatches(0, pattern, 0, pattern.indexOf('*')));
  }

  /** Whether the pattern matches a dotted path, or an object that holds it. */
  public boolean covers(String path) {
    if (isLiteral) {
      int end = pattern.length();
      return (path.length() == end || (path.length() > end && path.charAt(end) == '.'))
          && path.startsWith(pattern);
    }
    int at = lastStarIn(path);
    return at >= 0 && (path + ".").indexOf(tail() + ".", at) >= 0;
  }
}
