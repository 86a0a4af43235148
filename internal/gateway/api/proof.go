package api

import (
	"bufio"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

// A node answers any request that has a challenge with a proof that it has its token. The proof names the address
// that was called, so that another port cannot pass the challenge on.
const challengeHeader, proofHeader = "Driftwood-Challenge", "Driftwood-Proof"

func proof(token, challenge string, called net.Addr) string {
	return sign(token, fmt.Sprintf("%s %s", called, challenge))
}

func sign(token, text string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}

func (s *Server) answerChallenge(w http.ResponseWriter, r *http.Request) {
	if challenge := r.Header.Get(challengeHeader); challenge != "" {
		called, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
		w.Header().Set(proofHeader, proof(s.token, challenge, called))
	}
}

// ProvesToken reports whether the server at a new connection has token, without showing it that. The connection can then be used.
func ProvesToken(conn net.Conn, token string) (bool, error) {
	request := &http.Request{Method: http.MethodHead, URL: &url.URL{Host: conn.RemoteAddr().String(), Path: "/readyz"}, Header: http.Header{}}
	challenge := rand.Text()
	request.Header.Set(challengeHeader, challenge)
	if err := errors.Join(conn.SetDeadline(time.Now().Add(headerTimeout)), request.Write(conn)); err != nil {
		return false, err
	}
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHeader)), request)
	if err := errors.Join(err, conn.SetDeadline(time.Time{})); err != nil {
		return false, err
	}
	return hmac.Equal([]byte(answer.Header.Get(proofHeader)), []byte(proof(token, challenge, conn.RemoteAddr()))), nil
}

// Stamp returns a short mark of a text, which only this node can make, and which outlasts its restarts.
func (s *Server) Stamp(text string) string { return sign(s.token, "stamp "+text)[:16] }
