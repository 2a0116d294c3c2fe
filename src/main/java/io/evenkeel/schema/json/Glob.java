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
    int star = pattern.indexOf('*');
    if (!name.regionMatches(0, pattern, 0, star)) {
      return false;
    }
    int at = star;
    for (int next = pattern.indexOf('*', star + 1);
        next >= 0;
        next = pattern.indexOf('*', star + 1)) {
      int found = name.indexOf(pattern.substring(star + 1, next), at);
      if (found < 0) {
        return false;
      }
      at = found + next - star - 1;
      star = next;
    }
    String tail = pattern.substring(star + 1);
    return name.length() - tail.length() >= at && name.endsWith(tail);
  }

  /** Whether some name matches both. */
  public boolean overlaps(Glob other) {
    if (isLiteral || other.isLiteral) {
      return isLiteral ? other.matches(pattern) : matches(other.pattern);
    }
    int head = Math.min(pattern.indexOf('*'), other.pattern.indexOf('*'));
    String tail = pattern.substring(pattern.lastIndexOf('*') + 1);
    String otherTail = other.pattern.substring(other.pattern.lastIndexOf('*') + 1);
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
    for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
      if (matches(path.substring(0, dot))) {
        return true;
      }
    }
    return matches(path);
  }
}
