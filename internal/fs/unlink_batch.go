package fs

import "context"

// UnlinkNames removes the names that exist in parent, all or none. The names must differ, and none may be a directory's.
func (f *FileSystem) UnlinkNames(ctx context.Context, credentials Credentials, parent uint64, names []string) error {
	keys := []storeKey{makeAccessKey(parent)}
	for _, name := range names {
		keys = append(keys, makeEntryKey(parent, name))
	}
	_, err := f.runTransaction(ctx, parent, func(a *attempt) error {
		if err := a.loadValues(keys...); err != nil {
			return err
		}
		for _, name := range names {
			entry, err := a.getEntry(credentials, parent, name)
			if err != nil {
				return err
			}
			if entry.exists() {
				if err := a.removeEntry(credentials, entry, false); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return err
}
