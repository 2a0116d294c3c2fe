package io.evenkeel.query.render;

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
  private final boolean prunes;
  private final byte[] source;
  private final JsonCursor cursor;
  private final BytesRefBuilder out = new BytesRefBuilder();

  private SourceCopy(List<Glob> includes, List<Glob> excludes, boolean prunes, byte[] source) {
    this.includes = includes;
    this.excludes = excludes;
    this.prunes = prunes;
    this.source = source;
    this.cursor = new JsonCursor(source);
    out.grow(256);
  }

  /** What a {@link SourceFilter} shows. */
  static byte[] filtered(List<Glob> includes, List<Glob> excludes, byte[] source) {
    return new SourceCopy(includes, excludes, true, source).run();
  }

  /** All but the keys at those paths. */
  static byte[] without(List<Glob> paths, byte[] source) {
    return new SourceCopy(List.of(), paths, false, source).run();
  }

  private byte[] run() {
    try {
      children("", includes.isEmpty());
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
  private boolean children(String path, boolean included) throws IOException {
    boolean object = cursor.peek() == '{';
    copyToken(cursor.position());
    boolean any = false;
    while (cursor.peek() != (object ? '}' : ']')) {
      int mark = out.length();
      if (any) {
        out.append((byte) ',');
      }
      if (object ? field(path, included) : element(path, included)) {
        any = true;
      } else {
        out.setLength(mark);
      }
    }
    copyToken(cursor.position());
    return any;
  }

  private boolean field(String parent, boolean parentIncluded) throws IOException {
    int start = cursor.position();
    String path = SourceWalker.path(parent, cursor.string());
    if (anyCovers(excludes, path)) {
      cursor.skipValue();
      return false;
    }
    return value(path, parentIncluded || anyCovers(includes, path), start);
  }

  /** As in OpenSearch, an array that an exclusion reaches into keeps nothing that is empty. */
  private boolean element(String path, boolean included) throws IOException {
    byte first = cursor.peek();
    boolean container = first == '{' || first == '[';
    return (prunes && container && excludes.stream().anyMatch(glob -> glob.reachesInto(path)))
        ? children(path, included)
        : value(path, included, cursor.position());
  }

  /** Copies the next value, with whatever lies between {@code start} and it. */
  private boolean value(String path, boolean included, int start) throws IOException {
    byte first = cursor.peek();
    if (first == '{' || first == '[') {
      out.append(source, start, cursor.position() - start);
      return children(path, included) || included;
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
