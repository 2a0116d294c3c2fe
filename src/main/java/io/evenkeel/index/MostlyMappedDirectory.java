package io.evenkeel.index;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.IOUtils;

/**
 * Maps every file but the postings of large segments. The kernel reads those about once, and that
 * would leave all of them, most of the index, resident in the process.
 *
 * <p>A thread must not be interrupted while it reads: that closes the file for every reader.
 */
final class MostlyMappedDirectory extends MMapDirectory {
  private final Directory unmapped;

  MostlyMappedDirectory(Path path) throws IOException {
    super(path);
    unmapped = new NIOFSDirectory(path);
  }

  @Override
  public IndexInput openInput(String name, IOContext context) throws IOException {
    boolean postings = name.endsWith(".doc") || name.endsWith(".pos");
    return postings ? unmapped.openInput(name, context) : super.openInput(name, context);
  }

  @Override
  public synchronized void close() throws IOException {
    IOUtils.close(super::close, unmapped);
  }
}
