package client

import "github.com/nereidfs/nereid/internal/fs"

// SetUser makes the client act as userID, without groups.
func (c *Client) SetUser(userID uint32) {
	c.credentials = fs.Credentials{UserID: userID, GroupID: userID}
}
