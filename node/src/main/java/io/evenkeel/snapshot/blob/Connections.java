package io.evenkeel.snapshot.blob;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import software.amazon.awssdk.http.urlconnection.UrlConnectionFactory;

/**
 * Connections to a bucket that an interrupt of a virtual thread can close. It closes the socket on
 * which the thread is blocked. If that is a TLS socket, closing writes to it again, and so on until
 * the stack overflows. So TLS is laid over a plain socket.
 */
final class Connections implements UrlConnectionFactory {
  private static final Duration CONNECTING = Duration.ofMillis(3_100);

  private final Duration silence;
  private final SSLSocketFactory tls;

  /** {@code silence} is how long a read may wait. */
  Connections(Duration silence) {
    this.silence = silence;
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, null, null);
      tls = new Layered(context.getSocketFactory());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("TLS cannot be set up", e);
    }
  }

  @Override
  public HttpURLConnection createConnection(URI uri) {
    try {
      var connection = (HttpURLConnection) uri.toURL().openConnection();
      connection.setConnectTimeout((int) CONNECTING.toMillis());
      connection.setReadTimeout((int) silence.toMillis());
      if (connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(tls);
      }
      return connection;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It makes no unconnected socket, so the JDK connects a plain one and hands that in. */
  private static final class Layered extends SSLSocketFactory {
    private final SSLSocketFactory real;

    Layered(SSLSocketFactory real) {
      this.real = real;
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean autoClose)
        throws IOException {
      return real.createSocket(plain, host, port, autoClose);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
      return createSocket(new Socket(host, port), host, port, true);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress from, int fromPort)
        throws IOException {
      return createSocket(new Socket(host, port, from, fromPort), host, port, true);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
      return createSocket(host.getHostAddress(), port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort)
        throws IOException {
      return createSocket(host.getHostAddress(), port, from, fromPort);
    }

    @Override
    public String[] getDefaultCipherSuites() {
      return real.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
      return real.getSupportedCipherSuites();
    }
  }
}
