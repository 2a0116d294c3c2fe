package io.evenkeel.tools.load;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Text without a byte order mark at the start of any line. A file may start with one, and so may
 * each of several that were joined. Only reads into an array are filtered.
 */
final class JoinedFiles extends FilterReader {
  private char last = '\n';

  JoinedFiles(Reader text) {
    super(text);
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int count = in.read(buffer, offset, length);
    int end = offset;
    for (int at = offset; at < offset + count; at++) {
      boolean startsLine = last == '\n' || last == '\r';
      last = buffer[at];
      if (last != '\uFEFF' || !startsLine) {
        buffer[end++] = last;
      }
    }
    return count <= 0 ? count : end > offset ? end - offset : read(buffer, offset, length);
  }
}
