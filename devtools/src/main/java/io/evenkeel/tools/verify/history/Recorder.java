package io.evenkeel.tools.verify.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.verify.history.Event.End;
import io.evenkeel.tools.verify.history.Event.Header;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** Writes a history as gzipped JSON Lines, and is its clock. */
public final class Recorder implements Closeable {
  private static final int FORMAT = 8;
  private static final ObjectMapper JSON = new ObjectMapper();

  static {
    JSON.registerSubtypes(Event.class.getPermittedSubclasses());
    JSON.registerSubtypes(Event.Query.class.getPermittedSubclasses());
  }

  private final long originMicros = System.currentTimeMillis() * 1000;
  private final long originNanos = System.nanoTime();
  private final Writer out;

  public Recorder(Path file, String run) throws IOException {
    out = new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8);
    write(new Header(FORMAT, run));
  }

  /** Reads a history that was recorded to its end. One cut short may lack writes that were seen. */
  public static List<Event> read(Path file) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(file));
        MappingIterator<Event> lines = JSON.readerFor(Event.class).readValues(in)) {
      if (!(lines.hasNextValue() && lines.nextValue() instanceof Header(int format, _))
          || format != FORMAT) {
        throw new CommandException(file + " is not a history of format " + FORMAT + ".");
      }
      List<Event> events = lines.readAll();
      if (events.isEmpty() || !(events.getLast() instanceof End)) {
        throw new CommandException("The run that wrote " + file + " did not finish.");
      }
      return events;
    } catch (JsonProcessingException | ZipException | EOFException e) {
      throw new CommandException(file + " is not a whole history.", e);
    }
  }

  public long now() {
    return originMicros + (System.nanoTime() - originNanos) / 1000;
  }

  /** Returns the event. */
  public <E extends Event> E add(E event) {
    write(event);
    return event;
  }

  private void write(Event event) {
    try {
      out.write(JSON.writeValueAsString(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
