package io.evenkeel.http;

import io.evenkeel.net.Handshake;
import io.evenkeel.runtime.Reloaded;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A router's certificate, key and users, which may change while it runs. */
record Https(HttpSecurity files, Reloaded<SslContext> tls, Reloaded<Credentials> users)
    implements AutoCloseable {
  static Https read(HttpSecurity files) throws IOException {
    var users =
        new Reloaded<>(
            List.of(files.credentials()),
            List.of(Credentials.scopedBeside(files.credentials())),
            contents -> users(files, contents));
    return new Https(
        files,
        new Reloaded<>(
            List.of(files.certificate(), files.key()), contents -> load(files, contents)),
        users);
  }

  /** Tells the listener the name of each user that is removed. */
  void watch(Consumer<String> onRemoval) {
    tls.watch(contents -> load(files, contents), _ -> {});
    var last = new AtomicReference<>(users.get());
    users.watch(
        contents -> users(files, contents),
        now ->
            last.getAndSet(now).roles().keySet().stream()
                .filter(name -> now.passwords(name) == 0)
                .forEach(onRemoval));
  }

  @Override
  public void close() {
    tls.close();
    users.close();
  }

  private static Credentials users(HttpSecurity security, Reloaded.Contents contents)
      throws IOException {
    return Credentials.parse(security.credentials(), contents);
  }

  private static SslContext load(HttpSecurity security, Reloaded.Contents contents)
      throws IOException {
    SslContext context;
    try {
      context =
          SslContextBuilder.forServer(
                  contents.open(security.certificate()), contents.open(security.key()))
              .protocols("TLSv1.3", "TLSv1.2")
              .build();
    } catch (IllegalArgumentException e) {
      throw new IOException("Cannot use the HTTPS certificate or key: " + e.getMessage(), e);
    }
    try {
      shakeHands(context);
    } catch (DecoderException e) {
      throw new IOException(
          "No client could connect with %s and %s. Do they belong together? (%s)"
              .formatted(security.certificate(), security.key(), e.getMessage()),
          e);
    }
    return context;
  }

  /** In memory. A client that trusts anyone still checks that the key is the certificate's. */
  private static void shakeHands(SslContext context) throws IOException {
    SslContext trusting =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
    Handshake.attempt(context, trusting);
  }
}
