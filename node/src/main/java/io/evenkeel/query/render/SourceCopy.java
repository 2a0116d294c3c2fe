package io.evenkeel.query.render;

import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Glob;
import io.evenkeel.schema.json.SourceWalker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * One pass over a source, which copies some of its paths byte for byte. It meets the paths that
 * {@link SourceWalker#walk} does, but makes no tree, since it runs for every hit.
 */
final class SourceCopy {
  private final List<Glob> includes;
  private final List<Glob> excludes;
  private final boolean forDisplay;
  private final byte[] source;
  private final JsonCursor cursor;
  private final BytesRefBuilder out = new BytesRefBuilder();

  private SourceCopy(List<Glob> includes, List<Glob> excludes, boolean forDisplay, byte[] source) {
    this.includes = includes;
    this.excludes = excludes;
    this.forDisplay = forDisplay;
    this.source = source;
    this.cursor = new JsonCursor(source);
    out.grow(256);
  }

  /**
   * What a {@link SourceFilter} shows. As in OpenSearch, its patterns name keys as they are
   * spelled, with any dots at their ends. An exclusion also goes by the path.
   */
  static byte[] filtered(List<Glob> includes, List<Glob> excludes, byte[] source) {
    return new SourceCopy(includes, excludes, true, source).run();
  }

  /** Only the keys at those paths. */
  static byte[] only(List<Glob> paths, byte[] source) {
    return paths.isEmpty()
        ? new byte[] {'{', '}'}
        : new SourceCopy(paths, List.of(), false, source).run();
  }

  /** All but the keys at those paths. */
  static byte[] without(List<Glob> paths, byte[] source) {
    return new SourceCopy(List.of(), paths, false, source).run();
  }

  private byte[] run() {
    try {
      children("", "", includes.isEmpty());
      return Arrays.copyOf(out.bytes(), out.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean anyCovers(List<Glob> globs, String path) {
    for (int i = 0; i < globs.size(); i++) {
      if (globs.get(i).covers(path)) {
        return true;
      }
    }
    return false;
  }

  /** Copies the object or array that starts here, and tells whether anything in it was kept. */
  private boolean children(String path, String spelled, boolean included) throws IOException {
    boolean object = cursor.peek() == '{';
    copyToken(cursor.position());
    boolean any = false;
    while (cursor.peek() != (object ? '}' : ']')) {
      int mark = out.length();
      if (any) {
        out.append((byte) ',');
      }
      if (object ? field(path, spelled, included) : element(path, spelled, included)) {
        any = true;
      } else {
        out.setLength(mark);
      }
    }
    copyToken(cursor.position());
    return any;
  }

  @SuppressWarnings("ReferenceEquality") // The two are one string until a key ends in a dot.
  private boolean field(String parent, String parentSpelled, boolean parentIncluded)
      throws IOException {
    int start = cursor.position();
    String key = cursor.string();
    String path = SourceWalker.path(parent, key);
    String spelled =
        forDisplay && (parent != parentSpelled || key.endsWith("."))
            ? Mapped.join(parentSpelled, key)
            : path;
    if (anyCovers(excludes, path) || (spelled != path && anyCovers(excludes, spelled))) {
      cursor.skipValue();
      return false;
    }
    return value(path, spelled, parentIncluded || anyCovers(includes, spelled), start);
  }

  /** As in OpenSearch, an array that an exclusion reaches into keeps nothing that is empty. */
  private boolean element(String path, String spelled, boolean included) throws IOException {
    byte first = cursor.peek();
    boolean container = first == '{' || first == '[';
    return (forDisplay && container && excludes.stream().anyMatch(glob -> glob.reachesInto(path)))
        ? children(path, spelled, included)
        : value(path, spelled, included, cursor.position());
  }

  /** Copies the next value, with whatever lies between {@code start} and it. */
  private boolean value(String path, String spelled, boolean included, int start)
      throws IOException {
    byte first = cursor.peek();
    if (first == '{' || first == '[') {
      out.append(source, start, cursor.position() - start);
      return children(path, spelled, included) || included;
    }
    if (included) {
      copyToken(start);
    } else {
      cursor.skipToken();
    }
    return included;
  }

  private void copyToken(int start) {
    cursor.skipToken();
    out.append(source, start, cursor.position() - start);
  }
}
