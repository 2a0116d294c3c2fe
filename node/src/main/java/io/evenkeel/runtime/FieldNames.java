package io.evenkeel.runtime;

/** How the API reads the keys of a listing or a mapping. */
public final class FieldNames {
  private FieldNames() {}

  /** The name that a key stands for: as in OpenSearch, {@code Ref No.} is {@code Ref No}. */
  public static String of(String key) {
    int end = key.length();
    while (end > 0 && key.charAt(end - 1) == '.') {
      end--;
    }
    return key.substring(0, end);
  }
}
